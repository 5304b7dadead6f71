<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.raftgraph</groupId>
    <artifactId>raftgraph-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>raftgraph-raft</artifactId>
  <description>Consensus without threads, clocks or I/O.</description>
</project>
