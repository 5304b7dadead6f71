<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.raftgraph</groupId>
    <artifactId>raftgraph-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>raftgraph-testing</artifactId>
  <description>Simulator, history checkers and fault tests.</description>

  <dependencies>
    <dependency>
      <groupId>io.raftgraph</groupId>
      <artifactId>raftgraph-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.raftgraph</groupId>
      <artifactId>raftgraph-cypher</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.raftgraph</groupId>
      <artifactId>raftgraph-examples</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <scope>compile</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- Most simulations use one thread. There is at least one fork. -->
          <forkCount>0.13C</forkCount>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <version>3.6.1</version>
        <configuration>
          <!-- Each fork runs a cluster of three or more processes. There is at least one fork. -->
          <forkCount>0.2C</forkCount>
          <forkedProcessTimeoutInSeconds>3600</forkedProcessTimeoutInSeconds>
          <systemPropertyVariables>
            <junit.jupiter.tempdir.cleanup.mode.default>ON_SUCCESS</junit.jupiter.tempdir.cleanup.mode.default>
            <junit.jupiter.execution.timeout.default>5m</junit.jupiter.execution.timeout.default>
          </systemPropertyVariables>
        </configuration>
        <executions>
          <execution>
            <goals>
              <goal>integration-test</goal>
              <goal>verify</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
