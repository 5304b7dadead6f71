package io.raftgraph.engine.wire;

import static io.raftgraph.engine.wire.Format.EMPTY;
import static io.raftgraph.engine.wire.Format.encodedBy;
import static io.raftgraph.engine.wire.Format.fields;
import static io.raftgraph.engine.wire.Format.protobuf;

import io.raftgraph.graph.schema.ShardSchema;
import io.raftgraph.graph.state.Deletion;
import io.raftgraph.graph.state.LateMerges;
import io.raftgraph.graph.state.RebuildTimes;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.Credential;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Every key of the system values, which a Raft group replicates beside its graph. */
public final class SystemKeys {
  /**
   * One key, or all keys with a prefix if {@code key} ends with a slash.
   *
   * @param featureLevel the level that introduced it
   * @param owner the class that encodes the value
   */
  public record Definition(String key, int featureLevel, String owner, Format format) {
    boolean matches(String storedKey) {
      return key.endsWith("/") ? storedKey.startsWith(key) : storedKey.equals(key);
    }
  }

  private static final List<Definition> DEFINITIONS = new ArrayList<>();

  // Of every group

  /** The group's feature level, which is logged together with a {@link #CHECKPOINT_MARKER}. */
  public static final String FEATURE_LEVEL =
      define(ShardState.FEATURE_LEVEL_KEY, 1, "GroupLevels", fields("level:varint"));

  /**
   * Applying a change of this system value starts a checkpoint. It holds the log's offset when the
   * leader requested it.
   */
  public static final String CHECKPOINT_MARKER =
      define("checkpoint", 1, "Checkpointer", fields("logOffset:long"));

  public static final String PLACEMENT =
      define(
          "placement",
          1,
          "MoveExecutor",
          fields("version:varint destinationNode:varint sourceNode:varint"));

  public static final String DIGEST_MARKER = define("verify/digest", 1, "ReplicaDigests", EMPTY);
  public static final String REBUILD_RECORD =
      define("rebuild/record", 1, "RebuildRecord", encodedBy("RebuildRecord"));
  public static final String REBUILD_TIMES =
      define(RebuildTimes.KEY, 1, "RebuildTimes", fields("attemptTimeMs:long outcomeTimeMs:long"));
  public static final String HELD_BACK_TIMES =
      define(
          "clock/held-back-times",
          1,
          "HeldBackTimes",
          fields("[startMs:long endMs:long maxLagMs:long]"));
  public static final String RETENTION_FLOOR =
      define("retention/floor", 1, "RetentionFloor", encodedBy("RetentionFloor"));

  /** Holds a deletion time that follows all entries whose logged time may be too early. */
  public static final String UNRELIABLE_TIMES =
      define("retention/unreliable-times", 1, "FloorAdvancer", fields("timeMs:long"));

  public static final String DEFERRED_BYTES_PREFIX =
      define("retention/deferred/", 1, "DeferredBytes", fields("byteCount:long"));

  /**
   * Holds a count that has lowered the limit in a leader's memory, and the floor's sequence at that
   * time. The entry that moves the floor thus also invalidates the count.
   */
  public static final String PENDING_BYTES_PREFIX =
      define("retention/pending/", 1, "DeferredBytes", fields("byteCount:long floorSequence:long"));

  /** Holds the sequence of the first change after the last scan. */
  public static final String SCANNED_PROPERTY_NAMES =
      define("dictionary/scanned", 1, "PropertyNameCleaner", fields("nextSequence:varint"));

  public static final String RETIRED_PROPERTY_IDS =
      define(ShardState.RETIRED_PROPERTY_IDS_KEY, 1, "PropertyNameCleaner", fields("idBits:rest"));

  // Of data shards

  public static final String SHARD_SCHEMA =
      define(ShardSchema.KEY, 1, "ShardSchema", encodedBy("ShardSchema"));
  public static final String DELETION_PREFIX =
      define(Deletion.KEY_PREFIX, 1, "Deletion", encodedBy("Deletion"));

  public static final String LATE_MERGES =
      define(LateMerges.KEY, 2, "LateMerges", fields("[pattern:long commitId:long]"));

  /** Holds the shards that may acknowledge an edge before this one has saved its in half. */
  public static final String EARLY_ACKNOWLEDGEMENT_SOURCES =
      define("mirror/early-acknowledgement-sources", 1, "EarlySources", fields("shardBits:rest"));

  public static final String WRITER_EPOCH_PREFIX =
      define("writer-epoch/", 1, "WriterFences", fields("epoch:long"));
  public static final String GROUP_POSITION_PREFIX =
      define("group-position/", 1, "GroupPosition", encodedBy("GroupPosition"));

  /** The system values of the pins. Each starts with the index of its checkpoint. */
  public static final String SNAPSHOT_PIN_PREFIX =
      define("pin/snapshot/", 1, "SnapshotPin", encodedBy("SnapshotPin"));

  public static final String LOG_PIN_PREFIX =
      define(
          "pin/log/",
          1,
          "LogPins",
          fields("index:long expiryMs:long formatVersion:byte holdStartMs:long"));

  /** Ends with a target shard. Holds the highest version that may have been sent to it. */
  public static final String UNVERIFIED_LINK_PREFIX =
      define("mirror/unverified/", 2, "UnverifiedLinks", fields("planId:long maxSentVersion:long"));

  // Of the metadata group

  /** Holds the cluster map once it differs from the one that the cluster was created with. */
  public static final String CLUSTER_MAP =
      define("cluster-map", 1, "MembershipController", protobuf(ClusterMap.class));

  /**
   * Gets a new version with each change by an operator. A {@code MessageType.CHANGE_MEMBERSHIP}
   * names the version that was current while its client waited, so a late copy cannot undo a later
   * change.
   */
  public static final String LAST_MEMBERSHIP_CHANGE =
      define("membership-change", 1, "MembershipController", EMPTY);

  /** The last set of nodes whose majority has confirmed its credentials and its membership. */
  public static final String CONFIRMED_NODES =
      define("confirmed-nodes", 2, "CredentialConfirmation", fields("planId:long [nodeId:varint]"));

  public static final String SCHEMA_STATE =
      define("schema/state", 1, "SchemaState", encodedBy("SchemaState"));

  public static final String CLUSTER_SECRET =
      define("cluster-secret", 2, "ClusterSecret", fields("secret:rest"));

  public static final String CREDENTIAL_PREFIX =
      define("credential/", 1, "CredentialStore", new Format.Protobuf(Credential.class, false));
  public static final String EDGE_TTL_PREFIX =
      define("edge-ttl/", 1, "EdgeExpiry", fields("ttlMs:long [suspendedTtlMs:long]"));
  public static final String RETENTION_POLICY =
      define(
          "retention/policy",
          1,
          "RetentionPolicies",
          fields("override:bytes [isSuspended:boolean]"));
  public static final String IMPORT_BATCHES_PREFIX =
      define("import-batches/", 1, "ImportBatches", encodedBy("ImportBatches"));
  public static final String RESTORE_STATE =
      define("restore-state", 1, "RestoreStates", encodedBy("RestoreStates"));
  public static final String GROUP_STATE_PREFIX =
      define("group/", 1, "GroupState", encodedBy("GroupState"));

  /** Separate from the group's state, which every heartbeat decodes and every rebalance logs. */
  public static final String GROUP_START_TOKENS_PREFIX =
      define("group-start/", 1, "GroupCoordinator", fields("formatVersion:byte [token:string]"));

  /** Holds how long a member with overdue heartbeats has been silent, for the next leader. */
  public static final String GROUP_SILENCE_PREFIX =
      define("group-silence/", 1, "GroupCoordinator", fields("silenceNs:long"));

  /** Holds the highest generation of a deleted group, so that a group's epochs never repeat. */
  public static final String DELETED_GROUP_GENERATION =
      define("group-generation", 1, "GroupCoordinator", fields("generation:long"));

  private SystemKeys() {}

  public static List<Definition> listDefinitions() {
    return List.copyOf(DEFINITIONS);
  }

  public static Optional<Definition> findDefinition(String storedKey) {
    return DEFINITIONS.stream().filter(definition -> definition.matches(storedKey)).findAny();
  }

  /** Returns whether {@code key} is part of the definition of a consumer group. */
  public static boolean isGroupKey(String key) {
    return key.startsWith(GROUP_STATE_PREFIX)
        || key.startsWith(GROUP_START_TOKENS_PREFIX)
        || key.equals(DELETED_GROUP_GENERATION);
  }

  private static String define(String key, int featureLevel, String owner, Format format) {
    Definition added = new Definition(key, featureLevel, owner, format);
    for (Definition other : DEFINITIONS) {
      if (other.matches(key) || added.matches(other.key())) {
        throw new IllegalStateException("system keys " + key + " and " + other.key() + " overlap");
      }
    }
    DEFINITIONS.add(added);
    return key;
  }
}
