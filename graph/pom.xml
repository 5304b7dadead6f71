<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.raftgraph</groupId>
    <artifactId>raftgraph-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>raftgraph-graph</artifactId>
  <description>The graph store and the replicated state of a shard.</description>

  <dependencies>
    <dependency>
      <groupId>io.raftgraph</groupId>
      <artifactId>raftgraph-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.raftgraph</groupId>
      <artifactId>raftgraph-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
  </dependencies>
</project>
