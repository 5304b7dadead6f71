package io.raftgraph.cypher.ast;

/** A parsed statement. With {@code explain}, it is planned and not executed. */
public record Statement(Query query, boolean explain) {}
