package io.raftgraph.client;

/** The fields of a {@code BatchResponse} that describe its node. */
record NodeReport(
    long clusterTimeMs,
    long routingVersion,
    boolean isIndexDeclared,
    boolean isIndexReady,
    boolean isBusy) {}
