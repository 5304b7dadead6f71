package io.raftgraph.engine.runtime;

/** What a node knows before it reads its disk. */
public record NodeConfig(int nodeId, int loopCount, Settings settings) {}
