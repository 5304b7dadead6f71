package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest.From;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the positions of one consumer group, from its creation to its deletion (P4). A shard
 * resumes from its first position or from an acknowledged token, and never before a confirmed one.
 * A snapshot that an owner opens follows every token of its former streams.
 */
final class GroupChecker {
  /** What a token covers, whichever epoch and run it has. */
  record Offset(long sequence, @Nullable ByteString snapshotCursor) {}

  /** A token as the owner of {@code epoch} received it. */
  record Position(long epoch, long run, Offset offset) {
    static final Comparator<Position> ORDER =
        Comparator.comparingLong(Position::epoch)
            .thenComparingLong(Position::run)
            .thenComparingLong(Position::sequence)
            .thenComparing(position -> !position.isInSnapshot());

    static Position of(long epoch, String token) {
      ResumeToken decoded = ResumeToken.decode(token);
      return new Position(
          epoch, decoded.run(), new Offset(decoded.sequence(), decoded.snapshotCursor()));
    }

    long sequence() {
      return offset.sequence();
    }

    boolean isInSnapshot() {
      return offset.snapshotCursor() != null;
    }

    boolean isBefore(Position other) {
      return ORDER.compare(this, other) < 0;
    }
  }

  private static final class ShardPositions {
    final long sequenceBeforeCreation;

    /** The first position, and the latest at each offset that a member has tried to acknowledge. */
    final Map<Offset, Position> validStarts = new HashMap<>();

    long sequenceAfterCreation = Long.MAX_VALUE;
    @Nullable Position confirmedPosition;
    long claimedEpoch;
    boolean hasEndedSnapshot;
    boolean hasRestarted;

    ShardPositions(long sequenceBeforeCreation) {
      this.sequenceBeforeCreation = sequenceBeforeCreation;
    }
  }

  final String name;
  final From from;
  final BlockedMemberChecker blockedMembers = new BlockedMemberChecker();
  private final CommitObserver observer;
  private final ExpiryChecker expiry;
  private final long creationTimeNs;
  private final List<ShardPositions> shards;
  private boolean isCreated;

  /** Must be called before the first join is sent. */
  GroupChecker(SimulatedCluster cluster, ExpiryChecker expiry, String name, From from) {
    this.expiry = expiry;
    this.name = name;
    this.from = from;
    observer = cluster.observer;
    creationTimeNs = cluster.scheduler.getNowNs();
    shards =
        IntStream.range(0, cluster.profile.shardCount())
            .mapToObj(shard -> new ShardPositions(observer.getLastSequence(shard)))
            .toList();
  }

  boolean isCreated() {
    return isCreated;
  }

  void recordJoin() {
    for (int shard = 0; !isCreated && shard < shards.size(); shard++) {
      shards.get(shard).sequenceAfterCreation = observer.getLastSequence(shard);
    }
    isCreated = true;
  }

  void recordClaim(int shard, long epoch) {
    ShardPositions positions = shards.get(shard);
    positions.claimedEpoch = Math.max(positions.claimedEpoch, epoch);
  }

  void recordSnapshotEnd(int shard) {
    shards.get(shard).hasEndedSnapshot = true;
  }

  /** Must be called before an owner subscribes from a new snapshot. */
  void recordRestart(int shard) {
    shards.get(shard).hasRestarted = true;
  }

  /** Checks that a new snapshot's tokens follow all that its owner has received before. */
  void checkNewRun(int shard, Position start, long highestRun) {
    require(start.run() > highestRun || hasRebuild(shard), shard, "repeated the run of " + start);
  }

  @Nullable Position getConfirmedPosition(int shard) {
    return shards.get(shard).confirmedPosition;
  }

  /** Returns the action to run if the acknowledgement succeeds. */
  Runnable beginAcknowledgement(int shard, long epoch, Position position) {
    ShardPositions positions = shards.get(shard);
    positions.validStarts.merge(position.offset(), position, BinaryOperator.maxBy(Position.ORDER));
    boolean isFenced = epoch < positions.claimedEpoch;
    return () -> {
      require(
          !isFenced || hasRebuild(shard), shard, "accepted a token of the fenced epoch " + epoch);
      if (positions.confirmedPosition == null || positions.confirmedPosition.isBefore(position)) {
        positions.confirmedPosition = position;
      }
    };
  }

  /**
   * Checks the start of a subscription without a token, which began when {@code confirmedPosition}
   * was confirmed.
   */
  void checkStart(int shard, Position start, @Nullable Position confirmedPosition) {
    ShardPositions positions = shards.get(shard);
    // The observer's sequences are those of the new history from the start of a plan.
    if (hasRebuild(shard) || !observer.hasOneHistory(shard)) {
      return;
    }
    if (positions.validStarts.isEmpty()) {
      boolean isValid =
          switch (from) {
            case SNAPSHOT -> start.isInSnapshot();
            case EARLIEST ->
                !start.isInSnapshot() && start.sequence() < observer.getHighestFloorSequence(shard);
            default ->
                !start.isInSnapshot()
                    && start.sequence() >= positions.sequenceBeforeCreation
                    && start.sequence() <= positions.sequenceAfterCreation;
          };
      require(isValid, shard, "began at " + start);
      positions.confirmedPosition = new Position(0, 0, start.offset());
      positions.validStarts.put(start.offset(), positions.confirmedPosition);
    }
    Position stored = positions.validStarts.get(start.offset());
    require(stored != null, shard, "resumed at the unacknowledged " + start);
    require(
        confirmedPosition == null || !requireNonNull(stored).isBefore(confirmedPosition),
        shard,
        "resumed at " + start + ", before the confirmed " + confirmedPosition);
  }

  /**
   * Checks {@code TOKEN_EXPIRED} at or after {@code position}, or else after the group's start.
   *
   * @param isStreamPosition whether the failed stream had reached {@code position}
   */
  void checkExpiry(int shard, @Nullable Position position, boolean isStreamPosition) {
    ShardPositions positions = shards.get(shard);
    // After a restart, an unconfirmed acknowledgement can replace the group's position, and release
    // any snapshot.
    boolean isInChanges = isStreamPosition && !requireNonNull(position).isInSnapshot();
    if (hasRebuild(shard) || (positions.hasRestarted && !isInChanges)) {
      return;
    }
    long sequence =
        position != null
            ? position.sequence()
            : from == From.LATEST ? positions.sequenceBeforeCreation : 0;
    if (position == null ? from != From.SNAPSHOT : !position.isInSnapshot()) {
      expiry.checkTokenExpiry(shard, sequence);
    } else if (!positions.hasEndedSnapshot) {
      // The end of a snapshot releases its pin.
      expiry.checkSnapshotExpiry(shard, creationTimeNs);
    }
  }

  /**
   * Checks the first batch of a subscription whose filter differs from that of a confirmed join or
   * claim. Its token would cover changes that no member receives.
   */
  void checkOtherFilter(int shard, StreamBatch batch) {
    require(batch.hasError() || hasRebuild(shard), shard, "served another filter");
  }

  /** A rebuild of the shard or of the metadata group may lose positions and epochs. */
  boolean hasRebuild(int shard) {
    return observer.isRebuilt(shard) || observer.isRebuilt(shards.size());
  }

  private void require(boolean condition, int shard, String finding) {
    if (!condition) {
      throw new PromiseViolation("P4", "shard", shard, "of group", name, "from", from, finding);
    }
  }
}
