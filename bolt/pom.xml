<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.raftgraph</groupId>
    <artifactId>raftgraph-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>raftgraph-bolt</artifactId>
  <description>The server side of Bolt 5.0 to 5.4, the protocol of Neo4j's drivers.</description>

  <dependencies>
    <dependency>
      <groupId>io.raftgraph</groupId>
      <artifactId>raftgraph-cypher</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
  </dependencies>
</project>
