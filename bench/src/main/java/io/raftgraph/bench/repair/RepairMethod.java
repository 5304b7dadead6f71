package io.raftgraph.bench.repair;

import java.util.Map;

/** A way to catch up, and the node settings that select it. */
public enum RepairMethod {
  /** The default: the replica pulls files from all peers. */
  PEERS(Map.of("repair.sources", "all")),
  /** The replica pulls files from the leader only. */
  LEADER(Map.of("repair.sources", "leader")),
  /** The leader resends entries through Raft. */
  REPLAY(Map.of("raft.replay.entries", "999999999"));

  @SuppressWarnings("ImmutableEnumChecker") // Map.of is immutable.
  final Map<String, String> settings;

  RepairMethod(Map<String, String> settings) {
    this.settings = settings;
  }
}
