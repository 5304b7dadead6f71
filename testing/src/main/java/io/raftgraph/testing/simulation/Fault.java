package io.raftgraph.testing.simulation;

/** What {@link FaultInjector} can do to a cluster. */
enum Fault {
  /** A process dies. Its written data stays in the page cache, and its connections close. */
  CRASH,
  /** A crash or a power loss between two file operations of one task. */
  CRASH_DURING_FILE_OPERATION,
  /** Unsynced data is lost or torn, the witness is lost, and connections go silent. */
  POWER_LOSS,
  CLUSTER_POWER_LOSS,
  /** See {@link DiskConfirmations#rebootBesideDeadNode}. */
  CONFIRMED_REBOOT,
  FAILED_FSYNC,
  FULL_DISK,
  /**
   * Another program leaves less free space than {@code disk.reserve}, but enough for all writes.
   */
  LOW_DISK_SPACE,
  /**
   * The node restarts with a {@code memory.limit} that it exceeds, and later with its usual one.
   */
  LOW_MEMORY,
  SLOW_DISK,
  BIT_ROT,
  WIPED_DISK,
  ROLLED_BACK_DISK,
  PAUSE,
  /** The wall clock jumps in either direction. */
  CLOCK_JUMP,
  /** The wall clocks of a majority or of all nodes are wrong by up to a year, for some seconds. */
  MAJORITY_CLOCK_JUMP,
  SLOW_CPU,
  /** All traffic of one node is delayed. */
  SLOW_NETWORK,
  ISOLATION,
  /** Random pairs of nodes lose their link. */
  PARTIAL_PARTITION,
  ONE_WAY_PARTITION,
  /** See {@link ShardPartitions#partitionLeader}. */
  LEADER_PARTITION,
  /** See {@link ShardPartitions#partitionDuringMove}. */
  PARTITION_DURING_MOVE,
  CONNECTION_RESET,
  MESSAGE_LOSS,
  MESSAGE_DELAY,
  MESSAGE_DUPLICATION,
  /** A node is added, drained or undrained, replicas are rebalanced, or a leader is moved. */
  MEMBERSHIP_CHANGE,
  /** See {@link NodeProcedures#removeNode}. */
  NODE_REMOVAL,
  /** See {@link NodeProcedures#replaceNode}. */
  NODE_REPLACEMENT,
  /** See {@link NodeProcedures#replaceDisks}. */
  ROLLING_DISK_REPLACEMENT,
  /** A node hands over its leaderships and then stops. */
  GRACEFUL_RESTART
}
