package io.raftgraph.engine.schema;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.shard.EntryListener;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.schema.SchemaState;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.v1.SchemaViolation;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.Entry;
import io.raftgraph.raft.HistoryEpochs;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link Rollout} of the newest revision while this loop leads the metadata group, and logs
 * its decision. A new leader starts the rollout again, so no failure leaves a change unfinished.
 */
final class SchemaController implements EntryListener {
  private static final Logger LOG = LoggerFactory.getLogger(SchemaController.class);

  /** The term and the version of the system value that {@link #state} was read from. */
  private long term;

  private long valueVersion;
  private SchemaState state = SchemaState.INITIAL;
  private @Nullable Rollout rollout;

  /** Examples have keys, which an erasure could not remove from the metadata group's files. */
  private List<SchemaViolation> violations = List.of();

  private long violatedRevision;

  private SchemaController() {}

  static void install(Replicas replicas) {
    SchemaController controller = new SchemaController();
    replicas.addListener(controller);
    replicas.registerCallHandler(
        MessageType.GET_SCHEMA_PROGRESS,
        (replica, caller, _) ->
            replica.awaitLeaderRead(
                Waiter.of(() -> controller.reportProgress(replica, caller), caller::redirect)));
  }

  @Override
  public void onRoleChanged(Replica replica) {
    updateRollout(replica);
  }

  @Override
  public void onEntryApplied(Replica replica, Entry entry) {
    updateRollout(replica);
  }

  private void updateRollout(Replica replica) {
    if (!replica.isMetadataGroup()) {
      return;
    }
    SystemValue value =
        replica.isLeader() ? replica.getState().getSystemValue(SystemKeys.SCHEMA_STATE) : null;
    long newVersion = value == null ? 0 : value.version();
    if (newVersion == valueVersion && replica.getTerm() == term) {
      return;
    }
    if (rollout != null) {
      rollout.cancel();
      rollout = null;
    }
    term = replica.getTerm();
    valueVersion = newVersion;
    state = SchemaCache.decodeState(value);
    if (value == null) {
      return;
    }
    int epoch = HistoryEpochs.getEpoch(term);
    if (state.getEpoch() < epoch) {
      // The shards may have later revisions of the lost history.
      replaceState(replica, state.moveToEpoch(epoch));
    } else {
      rollout = new Rollout(replica.getLoop(), state, found -> decideCandidate(replica, found));
      rollout.installRevision();
    }
  }

  private void decideCandidate(Replica leader, List<SchemaViolation> found) {
    if (found.isEmpty()) {
      replaceState(
          leader, state.acceptCandidate(Objects.requireNonNull(rollout).getMaxShardEpoch()));
    } else {
      violations = found;
      violatedRevision = state.revision();
      replaceState(leader, state.refuseCandidate());
    }
    LOG.info("Validated a schema: revision={}, conforms={}", state.revision(), found.isEmpty());
  }

  /** Does nothing if the term ends or an apply stores a revision first; both restart the work. */
  private void replaceState(Replica leader, SchemaState next) {
    long expectedVersion = valueVersion;
    byte[] encoded = next.encode(new WireWriter()).toByteArray();
    leader.awaitWritable(
        Waiter.of(
            () ->
                leader
                    .getEvaluator()
                    .compareAndSetSystemValue(SystemKeys.SCHEMA_STATE, expectedVersion, encoded),
            () -> {}));
  }

  private void reportProgress(Replica replica, Caller caller) {
    if (!replica.isLeader()) {
      caller.redirect();
      return;
    }
    updateRollout(replica);
    new SchemaProgress(
            state,
            valueVersion,
            HistoryEpochs.getEpoch(term),
            rollout == null ? valueVersion == 0 : rollout.isEnforced(),
            rollout == null ? new BitSet() : rollout.findStalledShards(),
            violatedRevision == state.refusedRevision() ? violations : List.of())
        .encode(caller.reply());
  }
}
