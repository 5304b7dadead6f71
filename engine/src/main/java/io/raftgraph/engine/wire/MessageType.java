package io.raftgraph.engine.wire;

import static io.raftgraph.engine.wire.Format.EMPTY;
import static io.raftgraph.engine.wire.Format.encodedBy;
import static io.raftgraph.engine.wire.Format.fields;
import static io.raftgraph.engine.wire.Format.protobuf;

import io.raftgraph.engine.wire.proto.BarrierEntry;
import io.raftgraph.engine.wire.proto.ChangeMembershipRequest;
import io.raftgraph.engine.wire.proto.ChunkRequest;
import io.raftgraph.engine.wire.proto.CleanupRequest;
import io.raftgraph.engine.wire.proto.CompareAndSetRequest;
import io.raftgraph.engine.wire.proto.CountExpiredReply;
import io.raftgraph.engine.wire.proto.CountExpiredRequest;
import io.raftgraph.engine.wire.proto.CreatePinRequest;
import io.raftgraph.engine.wire.proto.DiskReport;
import io.raftgraph.engine.wire.proto.EdgeHalves;
import io.raftgraph.engine.wire.proto.FencedGroupChange;
import io.raftgraph.engine.wire.proto.FetchMetadataReply;
import io.raftgraph.engine.wire.proto.FetchMetadataRequest;
import io.raftgraph.engine.wire.proto.GroupEpochReply;
import io.raftgraph.engine.wire.proto.HalfPage;
import io.raftgraph.engine.wire.proto.HistoryQuery;
import io.raftgraph.engine.wire.proto.JoinReply;
import io.raftgraph.engine.wire.proto.JoinRequest;
import io.raftgraph.engine.wire.proto.LevelPromise;
import io.raftgraph.engine.wire.proto.LinkReply;
import io.raftgraph.engine.wire.proto.LossReport;
import io.raftgraph.engine.wire.proto.ManifestRequest;
import io.raftgraph.engine.wire.proto.MirrorSelection;
import io.raftgraph.engine.wire.proto.MoveCompletion;
import io.raftgraph.engine.wire.proto.NodeStatusReply;
import io.raftgraph.engine.wire.proto.OutboxPage;
import io.raftgraph.engine.wire.proto.PlanNotice;
import io.raftgraph.engine.wire.proto.PositionCommand;
import io.raftgraph.engine.wire.proto.RaiseLevelRequest;
import io.raftgraph.engine.wire.proto.ReadPins;
import io.raftgraph.engine.wire.proto.RebuildRead;
import io.raftgraph.engine.wire.proto.RecordsRequest;
import io.raftgraph.engine.wire.proto.RolloutStep;
import io.raftgraph.engine.wire.proto.RolloutStepReply;
import io.raftgraph.engine.wire.proto.SurveyRequest;
import io.raftgraph.engine.wire.proto.SuspensionConsent;
import io.raftgraph.engine.wire.proto.SuspensionRequest;
import io.raftgraph.engine.wire.proto.TimeReply;
import io.raftgraph.engine.wire.proto.VoterRoutes;
import io.raftgraph.protocol.v1.CancelReadsRequest;
import io.raftgraph.protocol.v1.CancelReadsResponse;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ConfirmDiskRequest;
import io.raftgraph.protocol.v1.ConfirmDiskResponse;
import io.raftgraph.protocol.v1.GetLoadRequest;
import io.raftgraph.protocol.v1.GetLoadResponse;
import io.raftgraph.protocol.v1.LeaveGroupRequest;
import io.raftgraph.protocol.v1.ListGroupsResponse;
import io.raftgraph.protocol.v1.ListReadsRequest;
import io.raftgraph.protocol.v1.ListReadsResponse;
import io.raftgraph.protocol.v1.RecoveryPlan;
import io.raftgraph.protocol.v1.ReplicaDigest;
import io.raftgraph.protocol.v1.SearchEdgesRequest;
import io.raftgraph.protocol.v1.SearchEdgesResponse;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.VerifyEdgesRequest;
import io.raftgraph.protocol.v1.VerifyEdgesResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every message and call between nodes, with its id, the feature level that introduced it, and the
 * format of its body. A call also has the format of its reply. See docs/internals/upgrades.md.
 */
@SuppressWarnings("ImmutableEnumChecker") // Every Format is a record of immutable values.
public enum MessageType {
  // Calls, probes and relays: 1-9

  /**
   * The request of a {@code ShardCall}. Unlike any other message, it must not be delivered twice.
   */
  CALL(1, 1, fields("callId:long attempt:varint typeId:byte request:rest")),
  /**
   * After the status comes the reply, an {@code ErrorDetail}, or a redirect; see {@code Caller}.
   */
  REPLY(2, 1, fields("callId:long attempt:varint status:byte answer:rest"), Flag.UNPROBED),
  PROBE(
      3,
      1,
      fields(
          "timeNs:varint ratioPercent:varint isSlow:boolean isSaturated:boolean isCold:boolean delayNs:varint hasLiveTraffic:boolean"),
      Flag.UNPROBED),
  PROBE_REPLY(4, 1, fields("probeTimeNs:varint"), Flag.UNPROBED),
  RELAY_FORWARD(6, 1, fields("targetNode:varint isBulk:boolean batch:rest")),
  RELAY_FORWARDED(7, 1, fields("originNode:varint isBulk:boolean batch:rest")),
  PATH_PROBE(8, 1, fields("relayNode:varint")),
  PATH_REPLY(9, 1, fields("relayNode:varint")),

  // Replicas: 10-29

  RAFT_MESSAGE(10, 1, encodedBy("RaftMessageCodec")),
  LEADER_NOTICE(11, 1, fields("term:varint"), Flag.UNPROBED),
  LEADERSHIP_REQUEST(12, 1, fields("isExpedited:boolean latencyNs:varint")),
  COMPARE_AND_SET_VALUE(13, 1, protobuf(CompareAndSetRequest.class), EMPTY),
  LIST_VALUES(14, 1, fields("keyPrefix:string"), encodedBy("SystemValueCalls")),
  STALE_WITNESS(26, 1, fields("highestGeneration:long")),
  OPERATOR_TRANSFER(27, 1, EMPTY),
  MEMBERS_QUERY(28, 1, EMPTY),
  MEMBERS_REPORT(29, 1, fields("epoch:varint configuration:bytes")),

  // Metadata and membership: 30-49

  FETCH_METADATA(30, 1, protobuf(FetchMetadataRequest.class), protobuf(FetchMetadataReply.class)),
  METADATA_PING(31, 1, fields("imageVersion:long")),
  GET_NODE_STATUS(33, 1, EMPTY, protobuf(NodeStatusReply.class)),
  CACHED_METADATA_VERSION(34, 1, fields("imageVersion:long")),
  CHANGE_MEMBERSHIP(40, 1, protobuf(ChangeMembershipRequest.class), protobuf(ClusterMap.class)),
  MOVE_COMPLETED(41, 1, protobuf(MoveCompletion.class)),
  HISTORY_QUERY(42, 1, protobuf(HistoryQuery.class)),
  HISTORY_CONFIRMATION(43, 1, protobuf(HistoryQuery.class)),
  COMMIT_BARRIER(44, 1, EMPTY, protobuf(BarrierEntry.class)),
  /** A replica that does not count redirects. */
  CHECK_VOTER(45, 1, protobuf(BarrierEntry.class), protobuf(VoterRoutes.class)),
  DISK_STALL(46, 1, fields("durationNs:varint"), Flag.UNPROBED),
  CONFIRM_DISK(47, 1, protobuf(ConfirmDiskRequest.class), protobuf(ConfirmDiskResponse.class)),

  // Writes, mirrors and deletions: 50-69

  /** The mutations follow the header, and the results follow the reply. */
  SHARD_WRITE(50, 1, encodedBy("ShardWriteHeader"), encodedBy("ShardWriteReply")),
  RECLAIM_MEMORY(51, 1, EMPTY, EMPTY),
  /** Only release 0.4.0 uses the ballot, the round and the witnesses. */
  CLAIM_ID(
      52,
      1,
      fields(
          "keyHigh:long keyLow:long bodyHash:int submissionId:int ballotId:long coordinatorLoop:varint term:varint round:varint"),
      fields("isReused:boolean term:varint round:varint [witnessNode:varint]")),
  /** Shows whether a node is reachable. */
  CLAIM_PING(53, 1, EMPTY, EMPTY),
  /** Like {@link #SHARD_WRITE}, for a request that only its home shard decides. */
  CLAIM_AND_WRITE(54, 1, encodedBy("ShardWriteHeader"), encodedBy("ShardWriteReply")),
  /** This and the next three serve the votes of release 0.4.0. */
  WITNESS_CLAIM(
      55,
      1,
      fields(
          "keyHigh:long keyLow:long bodyHash:int submissionId:int ballotId:long coordinatorLoop:varint term:varint round:varint")),
  CLAIM_VOTE(56, 1, fields("ballotId:long")),
  LIST_HELD_CLAIMS(
      57,
      1,
      EMPTY,
      fields(
          "isCurrent:boolean replicaTerm:varint term:varint round:varint [keyHigh:long keyLow:long bodyHash:int submissionId:int]")),
  START_CLAIM_ROUND(58, 1, EMPTY, fields("term:varint round:varint")),
  /** The reply is a {@code DeferredClaims.Result}. */
  DEFER_CLAIM(
      59,
      2,
      fields("keyHigh:long keyLow:long bodyHash:int submissionId:int"),
      fields("result:varint")),
  /** The mirrors follow the header, as {@code MirrorLink} writes them. */
  MIRROR_BATCH(
      60, 1, encodedBy("MirrorBatchHeader"), fields("bookmarkPosition:varint isSaved:boolean")),
  /** The reply follows when both halves of all edges are saved. */
  DELETE_EDGE_BATCH(62, 1, fields("origin:bytes mutations:rest"), EMPTY),
  COUNT_EXPIRED_EDGES(
      63, 1, protobuf(CountExpiredRequest.class), protobuf(CountExpiredReply.class)),
  FLUSH_MIRRORS(
      64, 1, fields("targetShard:varint awaitsBacklog:boolean"), fields("isSaved:boolean")),
  LIST_UNSAVED_OUTBOXES(67, 2, EMPTY, fields("targetShardBits:rest")),
  /** The reply follows the commit. */
  EARLY_ACKNOWLEDGEMENT_NOTICE(65, 1, fields("sourceShard:varint"), EMPTY),
  /** The reply is true if the source has withdrawn its notice, and its outbox is saved. */
  WITHDRAW_EARLY_ACKNOWLEDGEMENTS(
      66, 1, fields("targetShard:varint"), fields("isWithdrawn:boolean")),
  /** The reply has a varint each for a shard and its bookmark position, for one or more shards. */
  AWAIT_MIRRORS(69, 2, protobuf(MirrorSelection.class), fields("bookmarkPairs:rest")),

  /** The reply has the system values of the running deletions of these vertices. */
  LIST_DELETIONS(68, 2, fields("[vertex:bytes]"), encodedBy("SystemValueCalls")),

  // Verification and clocks: 70-79

  LOG_DIGEST_MARKER(70, 1, EMPTY, fields("markerIndex:long")),
  GET_REPLICA_DIGEST(71, 1, fields("markerIndex:long"), protobuf(ReplicaDigest.class)),
  CHECK_EDGE_PAGE(72, 1, protobuf(VerifyEdgesRequest.class), protobuf(VerifyEdgesResponse.class)),
  /** The reply has the halves without an equal other half. */
  FIND_UNMATCHED_HALVES(73, 1, protobuf(EdgeHalves.class), protobuf(EdgeHalves.class)),
  TIME_REQUEST(78, 1, fields("monotonicTimeMs:long"), Flag.UNPROBED),
  TIME_REPLY(79, 1, protobuf(TimeReply.class), Flag.UNPROBED),

  // Reads: 80-99

  SHARD_READ(80, 1, encodedBy("ShardReadRequest"), encodedBy("ShardReadReply")),
  BULK_SHARD_READ(81, 1, encodedBy("ShardReadRequest"), encodedBy("ShardReadReply"), Flag.BULK),
  BARRIER_PROBE(82, 1, fields("incarnation:long round:varint [shard:varint]")),
  BARRIER_REPORT(
      83,
      1,
      fields(
          "incarnation:long round:varint [shard:varint termPlusOne:varint index:varint isLeader:boolean]")),
  NODE_READ(84, 1, encodedBy("NodeReadRequest"), encodedBy("NodeReadReply")),

  /** A read for the receiver's traversal index; see {@code ReadForwarder}. */
  INDEX_READ(85, 1, fields("readRequestField:byte request:rest"), fields("response:rest")),

  // Streams, consumer groups and pins: 100-119

  FETCH_CHANGES(100, 1, encodedBy("FetchRequest"), encodedBy("FetchReply")),
  FIND_LATEST(101, 1, EMPTY, encodedBy("ResumeToken")),
  FIND_TIME(102, 1, fields("timeMs:long"), encodedBy("ResumeToken")),
  FIND_SNAPSHOT(103, 1, fields("pinId:long"), encodedBy("ResumeToken")),
  RELEASE_PIN(104, 1, fields("pinId:long"), EMPTY),
  JOIN_GROUP(105, 1, protobuf(JoinRequest.class), protobuf(JoinReply.class)),
  LEAVE_GROUP(106, 1, protobuf(LeaveGroupRequest.class), EMPTY),
  GET_GROUP(107, 1, fields("group:string"), encodedBy("GroupDefinition")),
  LIST_GROUPS(108, 1, EMPTY, protobuf(ListGroupsResponse.class)),
  FENCE_GROUP(109, 1, fields("group:string"), encodedBy("GroupDefinition")),
  DELETE_GROUP(110, 1, protobuf(FencedGroupChange.class), EMPTY),
  UPDATE_GROUP_POSITION(111, 1, protobuf(PositionCommand.class), protobuf(SubscribeRequest.class)),
  CREATE_PIN(112, 1, protobuf(CreatePinRequest.class), EMPTY),
  FIND_EARLIEST(113, 1, EMPTY, encodedBy("ResumeToken")),
  GET_GROUP_EPOCH(114, 1, fields("group:string"), protobuf(GroupEpochReply.class)),
  CREATE_LOG_PIN(115, 1, fields("pinId:long"), EMPTY),
  DELETE_LOG_PIN(116, 1, fields("pinId:long"), EMPTY),
  LIST_READ_PINS(117, 1, EMPTY, protobuf(ReadPins.class)),

  // Repair and disk space: 120-129

  GET_MANIFEST(120, 1, protobuf(ManifestRequest.class), encodedBy("Manifest")),
  READ_RECORDS(121, 1, protobuf(RecordsRequest.class), encodedBy("ChunkReply"), Flag.BULK),
  READ_SNAPSHOT_CHUNK(122, 1, protobuf(ChunkRequest.class), encodedBy("ChunkReply"), Flag.BULK),
  DISK_REPORT(124, 1, protobuf(DiskReport.class), Flag.UNPROBED),
  LOSS_REPORT(125, 1, protobuf(LossReport.class)),
  REQUEST_SUSPENSION(126, 1, protobuf(SuspensionRequest.class), protobuf(SuspensionConsent.class)),

  // Overload control: 130-139

  /** The attempt of a call waits in a queue that advances; see {@code QueuedCalls}. */
  CALL_QUEUED(135, 2, fields("callId:long attempt:varint shard:varint"), Flag.UNPROBED),
  /** The caller no longer waits for that attempt. */
  CANCEL_CALL(136, 2, fields("callId:long attempt:varint"), Flag.UNPROBED),

  // Feature levels: 140-149

  /** The reply follows when the promise is durable. */
  PROMISE_FEATURE_LEVEL(140, 1, protobuf(LevelPromise.class), EMPTY),
  RAISE_FEATURE_LEVEL(141, 1, protobuf(RaiseLevelRequest.class), EMPTY),

  // Recovery and rebuilds: 150-169

  /** The only message that is handled although its sender runs another recovery plan. */
  PLAN_NOTICE(150, 1, protobuf(PlanNotice.class), Flag.UNPROBED),
  SURVEY_NODE(151, 1, protobuf(SurveyRequest.class), encodedBy("NodeReport")),
  /** The reply follows when the plan is durable. */
  PREPARE_PLAN(152, 1, protobuf(RecoveryPlan.class), EMPTY),
  /** Like {@link #PREPARE_PLAN}. Only the coordinator's own node gets it. */
  START_PLAN(153, 1, protobuf(RecoveryPlan.class), EMPTY),
  READ_LINK(154, 1, protobuf(RebuildRead.class), protobuf(LinkReply.class)),
  SCAN_HALVES(155, 1, protobuf(RebuildRead.class), protobuf(HalfPage.class), Flag.BULK),
  /** The reply has the halves whose other half is absent. */
  FIND_ORPHANS(156, 1, protobuf(RebuildRead.class), protobuf(HalfPage.class), Flag.BULK),
  READ_OUTBOX(157, 1, protobuf(RebuildRead.class), protobuf(OutboxPage.class), Flag.BULK),
  GET_RECEIVED_MIRROR_VERSION(158, 1, fields("sourceShard:varint"), fields("version:varint")),
  GET_LINK_POSITIONS(
      159, 1, fields("peerShard:varint"), fields("receivedVersion:varint peerPosition:varint")),

  // Retention: 170-179

  INVALIDATE_TTLS(171, 1, EMPTY, EMPTY),
  INVALIDATE_RETENTION_POLICY(172, 1, EMPTY, EMPTY),
  FLOOR_REQUEST(173, 1, protobuf(CleanupRequest.class)),
  CHECKPOINT_REQUEST(174, 1, protobuf(CleanupRequest.class)),

  // Consumer groups, pins and credentials: 180-199

  CHECK_GROUP_CLAIM(180, 1, protobuf(SubscribeRequest.class), encodedBy("GroupDefinition")),
  SET_GROUP_FILTER(181, 1, protobuf(FencedGroupChange.class), EMPTY),
  OFFER_PINNED_FILE(185, 1, fields("index:varint"), encodedBy("PinnedFileOffer")),
  READ_PINNED_CHUNK(186, 1, protobuf(ChunkRequest.class), encodedBy("ChunkReply"), Flag.BULK),
  RECORD_PIN_READ(187, 1, fields("pinId:long"), EMPTY),
  GET_CREDENTIAL_DIGEST(190, 1, EMPTY, fields("digest:long")),

  // Schema and searches: 200-209

  ANNOUNCE_SCHEMA(200, 1, encodedBy("SchemaState"), EMPTY),
  GET_SCHEMA_PROGRESS(201, 1, EMPTY, encodedBy("SchemaProgress")),
  INSTALL_SCHEMA(202, 1, encodedBy("SchemaState"), fields("historyEpoch:varint")),
  /** The reply has the recorded violation, if there is one. */
  PREPARE_SCHEMA(203, 1, protobuf(RolloutStep.class), protobuf(RolloutStepReply.class)),
  VALIDATE_SCHEMA_PAGE(204, 1, protobuf(RolloutStep.class), protobuf(RolloutStepReply.class)),
  BUILD_SUMMARIES_PAGE(205, 1, protobuf(RolloutStep.class), protobuf(RolloutStepReply.class)),
  SEARCH_EDGES(209, 1, protobuf(SearchEdgesRequest.class), protobuf(SearchEdgesResponse.class)),

  // Traversal index: 210-229

  INDEX_PROBE(210, 1, encodedBy("FeedProbe"), Flag.UNPROBED),
  INDEX_REPORT(211, 1, encodedBy("FeedReport"), Flag.UNPROBED),
  READ_INDEX_LOG(212, 1, encodedBy("LogRequest"), encodedBy("PageCodec"), Flag.BULK),
  READ_INDEX_SNAPSHOT(213, 1, encodedBy("SnapshotRequest"), encodedBy("PageCodec"), Flag.BULK),
  INDEX_STATE(214, 1, fields("isReady:boolean"), Flag.UNPROBED),
  /** The reply is a {@code TraversalIndexStatus.State}. */
  GET_INDEX_STATE(215, 1, fields("layoutFingerprint:long"), fields("stateNumber:varint")),

  // Running reads and load: 230-239

  LIST_READS(230, 1, protobuf(ListReadsRequest.class), protobuf(ListReadsResponse.class)),
  CANCEL_READS(231, 1, protobuf(CancelReadsRequest.class), protobuf(CancelReadsResponse.class)),
  GET_LOAD(232, 1, protobuf(GetLoadRequest.class), protobuf(GetLoadResponse.class)),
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
  private final Format body;
  private final @Nullable Format reply;
  private final boolean isBulk;
  private final boolean triggersProbe;

  MessageType(int id, int featureLevel, Format body, Flag... flags) {
    this(id, featureLevel, body, null, flags);
  }

  MessageType(int id, int featureLevel, Format body, @Nullable Format reply, Flag... flags) {
    this.body = body;
    this.reply = reply;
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

  public Format body() {
    return body;
  }

  /** Returns null unless this is a call. */
  public @Nullable Format reply() {
    return reply;
  }

  public boolean isBulk() {
    return isBulk;
  }

  public boolean triggersProbe() {
    return triggersProbe;
  }
}
