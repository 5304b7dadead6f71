package io.raftgraph.graph.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.log.EntryCompression;
import io.raftgraph.graph.log.EntryReader;
import io.raftgraph.graph.mutation.Rejection;
import io.raftgraph.graph.mutation.ResultReader;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.graph.outcome.RequestOutcome;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Snapshot;
import io.raftgraph.graph.store.SnapshotWriter;
import io.raftgraph.graph.store.StoreFixtures;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A leader's state and a follower's state, with the log between them under a test's control. */
final class TestShard implements AutoCloseable {
  final List<Change> stream = new ArrayList<>();
  ShardState follower;
  ShardState leader;
  Evaluator evaluator;
  long timeMs = 1_000;
  int epoch;
  int versionEpoch;
  int requestCount;

  private final ArrayDeque<byte[]> proposedEntries = new ArrayDeque<>();
  private long appliedIndex;
  private EntryPreparer preparer;
  private boolean hasPreparedEntries;

  TestShard(int shard, int shardCount) {
    leader = new ShardState(shard, shardCount);
    follower = new ShardState(shard, shardCount);
    preparer = new EntryPreparer(follower, new EntryPreparer.Output());
    evaluator = leader.beginLeading(versionEpoch, () -> timeMs, () -> {});
  }

  @Nullable RequestOutcome evaluate(List<Mutation> mutations) {
    WireWriter encoded = new WireWriter();
    mutations.forEach(mutation -> TestMutations.validateMutation(mutation).encode(encoded));
    RequestKey key = RequestKey.of("", ("request-" + requestCount++).getBytes(UTF_8));
    return evaluator.evaluate(
        new RequestIdentity(key, 1, 2), new WireReader(encoded.toByteArray()));
  }

  /** Evaluates one request, and returns its results in the form of {@link #describeResults}. */
  List<String> write(String... mutations) {
    return describeResults(
        evaluate(Arrays.stream(mutations).map(TestMutations::parseMutation).toList()));
  }

  /** Returns "OUTCOME version" per mutation, or one "REJECTION index". */
  static List<String> describeResults(@Nullable RequestOutcome outcome) {
    if (outcome == null) {
      return List.of(Rejection.DELETION_IN_PROGRESS.name());
    }
    ResultReader reader = new ResultReader(new WireReader(outcome.results().toByteArray()));
    if (reader.rejection() != null) {
      return List.of(reader.rejection() + " " + reader.rejectedIndex());
    }
    List<String> results = new ArrayList<>();
    while (reader.next()) {
      results.add(reader.outcome() + " " + reader.version());
    }
    return results;
  }

  void proposeEntry() {
    if (evaluator.hasOpenEntry()) {
      proposedEntries.add(evaluator.takeEntry(true));
    }
  }

  void applyNextEntry() throws IOException {
    byte[] payload = proposedEntries.poll();
    if (payload == null) {
      return;
    }
    leader.apply(++appliedIndex, payload);
    applyToFollower(appliedIndex % 3 == 0 ? EntryCompression.toPlainPayload(payload) : payload);
    EntryReader reader = new EntryReader().wrap(payload);
    while (reader.nextChange()) {
      Change change = Change.parseFrom(reader.body().toByteArray());
      stream.add(change);
      assertThat(change.getSequence()).isEqualTo(reader.sequence()).isEqualTo(stream.size());
      assertThat(change.getOperationValue()).isEqualTo(reader.operationNumber());
      assertThat(change.hasEdge() ? change.getEdge().getLabel() : change.getVertex().getLabel())
          .isEqualTo(reader.label().toUtf8String());
    }
  }

  /** Mixes the live path with that of a repair, whose dictionaries may be outdated. */
  private void applyToFollower(byte[] payload) {
    if (appliedIndex % 11 == 0) {
      applyPreparedEntries(appliedIndex - 1);
      follower.apply(appliedIndex, payload);
      return;
    }
    hasPreparedEntries = true;
    if (!preparer.addEntry(Slice.of(payload)) || appliedIndex % 7 == 0) {
      applyPreparedEntries(appliedIndex);
    }
    if (appliedIndex % 7 == 0) {
      preparer = new EntryPreparer(follower, new EntryPreparer.Output());
    }
  }

  private void applyPreparedEntries(long lastIndex) {
    if (hasPreparedEntries) {
      hasPreparedEntries = false;
      follower.applyPrepared(lastIndex, preparer.takeEntries());
    }
  }

  void commitAll() throws IOException {
    proposeEntry();
    while (!proposedEntries.isEmpty()) {
      applyNextEntry();
    }
    applyPreparedEntries(appliedIndex);
  }

  /** Drops unapplied entries, and leads again from a snapshot of the leader's applied state. */
  void restartLeader() throws IOException {
    proposedEntries.clear();
    byte[] bytes = writeSnapshot(leader);
    Snapshot snapshot = StoreFixtures.openSnapshot(bytes);
    leader.close();
    leader = new ShardState(follower.getShard(), follower.getShardCount(), snapshot);
    snapshot.release();
    evaluator = leader.beginLeading(versionEpoch, () -> timeMs, () -> {});
  }

  /** Drops unapplied entries, and exchanges the roles of the two replicas. */
  void failOver() {
    proposedEntries.clear();
    applyPreparedEntries(appliedIndex);
    ShardState oldLeader = leader;
    oldLeader.stopLeading();
    leader = follower;
    follower = oldLeader;
    preparer = new EntryPreparer(follower, new EntryPreparer.Output());
    evaluator = leader.beginLeading(versionEpoch, () -> timeMs, () -> {});
  }

  static byte[] writeSnapshot(ShardState state) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (FrozenState frozen = state.freeze()) {
      SnapshotWriter writer = new SnapshotWriter(frozen.graph(), frozen.sections(), output);
      while (!writer.writeNext(1 << 20)) {}
    }
    return output.toByteArray();
  }

  @Override
  public void close() {
    leader.close();
    follower.close();
  }
}
