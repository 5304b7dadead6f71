<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.raftgraph</groupId>
    <artifactId>raftgraph-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>raftgraph-engine</artifactId>
  <description>The deterministic logic of a node.</description>

  <dependencies>
    <dependency>
      <groupId>io.raftgraph</groupId>
      <artifactId>raftgraph-raft</artifactId>
    </dependency>
    <dependency>
      <groupId>io.raftgraph</groupId>
      <artifactId>raftgraph-graph</artifactId>
    </dependency>
    <dependency>
      <groupId>io.raftgraph</groupId>
      <artifactId>raftgraph-index</artifactId>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-core</artifactId>
      <version>1.18.0</version>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <version>3.10.3</version>
        <configuration>
          <sourceDirectories>
            <sourceDirectory>${project.basedir}/src/main/protobuf</sourceDirectory>
          </sourceDirectories>
          <protocVersion>${protobuf.version}</protocVersion>
        </configuration>
        <executions>
          <execution>
            <goals>
              <goal>generate</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
