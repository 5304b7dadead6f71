package io.raftgraph.engine.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Every message and call between nodes, with its id and the feature level that introduced it. */
public enum MessageType {
  // Calls, probes and relays: 1-9

  /**
   * The request of a {@code ShardCall}. Unlike any other message, it must not be delivered twice.
   */
  CALL(1, 1),
  REPLY(2, 1, Flag.UNPROBED),
  PROBE(3, 1, Flag.UNPROBED),
  PROBE_REPLY(4, 1, Flag.UNPROBED),
  RELAY_FORWARD(6, 1),
  RELAY_FORWARDED(7, 1),
  PATH_PROBE(8, 1),
  PATH_REPLY(9, 1),

  // Replicas: 10-29

  RAFT_MESSAGE(10, 1),
  LEADER_NOTICE(11, 1, Flag.UNPROBED),
  LEADERSHIP_REQUEST(12, 1),
  COMPARE_AND_SET_VALUE(13, 1),
  LIST_VALUES(14, 1),
  STALE_WITNESS(26, 1),
  OPERATOR_TRANSFER(27, 1),
  MEMBERS_QUERY(28, 1),
  MEMBERS_REPORT(29, 1),

  // Metadata and membership: 30-49

  FETCH_METADATA(30, 1),
  METADATA_PING(31, 1),
  GET_NODE_STATUS(33, 1),
  CACHED_METADATA_VERSION(34, 1),
  CHANGE_MEMBERSHIP(40, 1),
  /**
   * Holds the shard, the version of its placement, and the node that has left the shard, or {@code
   * Topology.NO_NODE} if the move is to be undone.
   */
  MOVE_COMPLETED(41, 1),
  HISTORY_QUERY(42, 1),
  HISTORY_CONFIRMATION(43, 1),
  /** Reply: the barrier's term and index, and the configuration. */
  COMMIT_BARRIER(44, 1),
  /**
   * Request: the barrier's term and index. Reply: each reachable voter and its relay, or a redirect
   * if the replica does not count.
   */
  CHECK_VOTER(45, 1),
  /** Holds the duration of the stall in nanoseconds. */
  DISK_STALL(46, 1, Flag.UNPROBED),

  // Writes, mirrors and deletions: 50-69

  /**
   * Request: {@code RequestIdentity}, whether another body has claimed the id, whether the reply
   * waits for the in halves, the {@code AttemptTime}, the remaining milliseconds, the writer id
   * and, unless that is 0, its epoch, then the mutations. Reply: whether it is a duplicate, the
   * count of (shard, index) pairs for the bookmark, the pairs, then the results. All that follows a
   * false boolean. After a true one comes an error, and the call is repeated until its timeout.
   */
  SHARD_WRITE(50, 1),
  RECLAIM_MEMORY(51, 1),
  /** Request: a {@code RequestIdentity}. Reply: whether another body has claimed its key. */
  CLAIM_ID(52, 1),
  /** Empty request and reply. Shows whether a node is reachable. */
  CLAIM_PING(53, 1),
  /** Like {@link #SHARD_WRITE}, for a request that only its home shard decides. */
  CLAIM_AND_WRITE(54, 1),
  /**
   * Request: a {@code MirrorBatchHeader}, then the mirrors. Reply: the target's position as in
   * {@code BookmarkPositions}, and whether it has saved them.
   */
  MIRROR_BATCH(60, 1),
  /** Request: an {@code EdgeDeleteBatch}. The empty reply follows when both halves are saved. */
  DELETE_EDGE_BATCH(62, 1),
  /**
   * Request: the {@code EdgeTtl}, cluster time, and the vertex after which the page starts. Reply:
   * the count, and the page's last vertex. An empty vertex is the start or the end of the shard.
   */
  COUNT_EXPIRED_EDGES(63, 1),
  /**
   * Request: a target shard, and whether to wait for it. Reply: whether it has saved the present
   * outbox.
   */
  FLUSH_MIRRORS(64, 1),
  /** Request: the source shard. Empty reply, after the commit. */
  EARLY_ACKNOWLEDGEMENT_NOTICE(65, 1),

  // Verification and clocks: 70-79

  /** The reply is the index of the marker's entry. */
  LOG_DIGEST_MARKER(70, 1),
  /** The request is the index of a marker; the reply is a {@code ReplicaDigest}. */
  GET_REPLICA_DIGEST(71, 1),
  /** Request: {@code VerifyEdgesRequest}. Reply: {@code VerifyEdgesResponse}. */
  CHECK_EDGE_PAGE(72, 1),
  /** Request: the asking shard, then halves. Reply: those without an equal other half. */
  FIND_UNMATCHED_HALVES(73, 1),
  /** Holds the sender's monotonic time. */
  TIME_REQUEST(78, 1, Flag.UNPROBED),
  /**
   * Holds the request's time, wall time, whether cluster time is established, cluster time, expiry
   * time, the limit of deletion time, retry time and uptime.
   */
  TIME_REPLY(79, 1, Flag.UNPROBED),

  // Reads: 80-99

  SHARD_READ(80, 1),
  BULK_SHARD_READ(81, 1, Flag.BULK),
  BARRIER_PROBE(82, 1),
  BARRIER_REPORT(83, 1),
  NODE_READ(84, 1),

  /** A read for the receiver's traversal index; see {@code ReadForwarder}. */
  INDEX_READ(85, 1),

  // Streams, consumer groups and pins: 100-119

  FETCH_CHANGES(100, 1),
  FIND_LATEST(101, 1),
  FIND_TIME(102, 1),
  FIND_SNAPSHOT(103, 1),
  RELEASE_PIN(104, 1),
  JOIN_GROUP(105, 1),
  LEAVE_GROUP(106, 1),
  GET_GROUP(107, 1),
  LIST_GROUPS(108, 1),
  FENCE_GROUP(109, 1),
  DELETE_GROUP(110, 1),
  UPDATE_GROUP_POSITION(111, 1),
  CREATE_PIN(112, 1),
  FIND_EARLIEST(113, 1),
  GET_GROUP_EPOCH(114, 1),
  CREATE_LOG_PIN(115, 1),
  DELETE_LOG_PIN(116, 1),
  LIST_READ_PINS(117, 1),

  // Repair and disk space: 120-129

  GET_MANIFEST(120, 1),
  READ_RECORDS(121, 1, Flag.BULK),
  READ_SNAPSHOT_CHUNK(122, 1, Flag.BULK),
  DISK_REPORT(124, 1, Flag.UNPROBED),
  /** The body is the reporter's term, its configuration's index and the new floor. */
  LOSS_REPORT(125, 1),

  // Overload control: 130-139

  // Feature levels: 140-149

  /** Request: a {@code LevelPromise}. The empty reply follows when it is durable. */
  PROMISE_FEATURE_LEVEL(140, 1),
  /** Request: a {@code RaiseLevelRequest}. */
  RAISE_FEATURE_LEVEL(141, 1),

  // Recovery and rebuilds: 150-169

  /** The only message that is handled although its sender runs another recovery plan. */
  PLAN_NOTICE(150, 1, Flag.UNPROBED),
  /**
   * Request: the survey's id, and a node and version of the newest known metadata. Reply: a {@code
   * NodeReport}.
   */
  SURVEY_NODE(151, 1),
  /** Request: the plan. The empty reply follows when it is durable. */
  PREPARE_PLAN(152, 1),
  /** Like {@link #PREPARE_PLAN}. Only the coordinator's own node gets it. */
  START_PLAN(153, 1),
  /**
   * Reply: the epoch of the last rebuild, or 0, and then its {@code RebuildRecord.LinkVersions}.
   */
  READ_LINK(154, 1),
  /**
   * Request: whether to read out halves and in halves, and a position. Reply: the next position,
   * then the halves.
   */
  SCAN_HALVES(155, 1, Flag.BULK),
  /** Request: halves. Reply: those whose other half is absent. */
  FIND_ORPHANS(156, 1, Flag.BULK),
  /**
   * Request: a version. Reply: the trimmed version, the tail version, the shard's position as in
   * {@code BookmarkPositions} or 0, then some of the mirrors after that version.
   */
  READ_OUTBOX(157, 1, Flag.BULK),
  /** Request: the source shard. Reply: the version of the target's last mirror from it. */
  GET_RECEIVED_MIRROR_VERSION(158, 1),

  // Retention: 170-179

  INVALIDATE_TTLS(171, 1),
  INVALIDATE_RETENTION_POLICY(172, 1),
  /** Holds the sender's term, and the index and sequence of a floor that expires no change. */
  FLOOR_REQUEST(173, 1),
  /** Holds the sender's term, and the index that a checkpoint must include. */
  CHECKPOINT_REQUEST(174, 1),

  // Consumer groups, pins and credentials: 180-199

  CHECK_GROUP_CLAIM(180, 1),
  SET_GROUP_FILTER(181, 1),
  OFFER_PINNED_FILE(185, 1),
  READ_PINNED_CHUNK(186, 1, Flag.BULK),
  RECORD_PIN_READ(187, 1),
  GET_CREDENTIAL_DIGEST(190, 1),

  // Schema and searches: 200-209

  /** Request: a committed {@code SchemaState}. */
  ANNOUNCE_SCHEMA(200, 1),
  /** Reply: a {@code SchemaProgress}. */
  GET_SCHEMA_PROGRESS(201, 1),
  /** Request: a committed {@code SchemaState}. Reply: the shard's history epoch. */
  INSTALL_SCHEMA(202, 1),
  /**
   * Request: see {@code ShardSchemaHandler.readRules}. Reply: the recorded violation, if there is
   * one.
   */
  PREPARE_SCHEMA(203, 1),
  /**
   * Request: see {@code ShardSchemaHandler.readRules}, then a {@code RowCursor} position. Reply:
   * the next position, which is empty at the end of the shard, then violations.
   */
  VALIDATE_SCHEMA_PAGE(204, 1),
  /** Request: {@code SearchEdgesRequest}. Reply: {@code SearchEdgesResponse}. */
  SEARCH_EDGES(209, 1),

  // Traversal index: 210-229

  /** See {@code FeedProbe}. */
  INDEX_PROBE(210, 1, Flag.UNPROBED),
  /** See {@code FeedReport}. */
  INDEX_REPORT(211, 1, Flag.UNPROBED),
  /** See {@code LogRequest}. */
  READ_INDEX_LOG(212, 1, Flag.BULK),
  /** See {@code SnapshotRequest}. */
  READ_INDEX_SNAPSHOT(213, 1, Flag.BULK),
  /** Holds whether the sender's index is ready. */
  INDEX_STATE(214, 1, Flag.UNPROBED),
  /**
   * Request: the fingerprint of a layout. Reply: the number of a {@code
   * TraversalIndexStatus.State}.
   */
  GET_INDEX_STATE(215, 1),
  ;

  private enum Flag {
    /** Uses the connection for file transfers; for a call, so does its reply. */
    BULK,
    /** The sender does not depend on the health of the receiver, so sending starts no probe. */
    UNPROBED
  }

  /** An id is one byte. 0 marks the stamp that starts a batch. */
  public static final int ID_LIMIT = 256;

  private static final @Nullable MessageType[] TYPES_BY_ID = new MessageType[ID_LIMIT];

  static {
    for (MessageType type : values()) {
      if (TYPES_BY_ID[type.id] != null) {
        throw new IllegalStateException(
            type + " and " + TYPES_BY_ID[type.id] + " both have id " + type.id);
      }
      TYPES_BY_ID[type.id] = type;
    }
  }

  private final int id;
  private final int featureLevel;
  private final boolean isBulk;
  private final boolean triggersProbe;

  MessageType(int id, int featureLevel, Flag... flags) {
    this.id = id;
    this.featureLevel = featureLevel;
    this.isBulk = List.of(flags).contains(Flag.BULK);
    this.triggersProbe = !List.of(flags).contains(Flag.UNPROBED);
  }

  public static @Nullable MessageType findById(int id) {
    return TYPES_BY_ID[id];
  }

  public int id() {
    return id;
  }

  public int featureLevel() {
    return featureLevel;
  }

  public boolean isBulk() {
    return isBulk;
  }

  public boolean triggersProbe() {
    return triggersProbe;
  }
}
