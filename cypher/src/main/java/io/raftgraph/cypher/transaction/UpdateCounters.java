package io.raftgraph.cypher.transaction;

/** What a statement has changed, as Bolt reports it. */
public record UpdateCounters(
    long verticesCreated,
    long verticesDeleted,
    long edgesCreated,
    long edgesDeleted,
    long propertiesSet,
    long labelsAdded) {}
