package io.raftgraph.engine.runtime;

import io.raftgraph.engine.wire.FeatureRange;

/** What a node knows before it reads its disk. */
public record NodeConfig(int nodeId, int loopCount, Settings settings, FeatureRange featureRange) {
  /** Describes a node of this release. */
  public NodeConfig(int nodeId, int loopCount, Settings settings) {
    this(nodeId, loopCount, settings, FeatureRange.SUPPORTED);
  }
}
