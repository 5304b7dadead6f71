<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.raftgraph</groupId>
    <artifactId>raftgraph-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>raftgraph-cli</artifactId>
  <description>The raftgraph command.</description>

  <dependencies>
    <dependency>
      <groupId>io.raftgraph</groupId>
      <artifactId>raftgraph-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.raftgraph</groupId>
      <artifactId>raftgraph-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.raftgraph</groupId>
      <artifactId>raftgraph-bench</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.8.1</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
              <silent>true</silent>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
