package io.raftgraph.engine.stream.position;

import io.raftgraph.engine.runtime.RecoveryPlans;
import io.raftgraph.engine.stream.SnapshotCursor;
import io.raftgraph.engine.stream.snapshot.SnapshotPin;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Comparator;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The position of one consumer group in one shard.
 *
 * <p>An epoch begins in run 0, and each snapshot that its owner opens begins a higher run. Tokens
 * carry their run, which comes first in their order. So an acknowledgement never moves the position
 * back, and that of a former stream never passes the rows of a newer snapshot.
 */
public final class GroupPosition {
  private static final int FORMAT_VERSION = 3;
  private static final int MAX_OPEN_RUN_COUNT = 16;

  /** Within a run, a snapshot's rows precede the plain position with the same sequence. */
  private static final Comparator<ResumeToken> TOKEN_ORDER =
      Comparator.comparingLong(ResumeToken::run)
          .thenComparingLong(ResumeToken::sequence)
          .thenComparing(token -> !token.isInSnapshot())
          .thenComparingLong(ResumeToken::index)
          .thenComparingLong(
              token -> token.isInSnapshot() ? SnapshotCursor.decode(token).rowCount() : 0);

  /** The owner's epoch, or 0 if the group has no position. */
  private long epoch;

  /** Has one start field, unless {@code epoch} is 0. */
  private SubscribeRequest start = SubscribeRequest.getDefaultInstance();

  /** That of the {@code GroupFilter} with which {@code epoch} was claimed. */
  private long filterDigest;

  /** The runs above this one, up to {@code lastRun}, began in {@code epoch}. */
  private long lastRunBeforeEpoch;

  private long lastRun;

  /** The epoch of the shard's last recovery plan before this position was stored, or 0. */
  private int planEpoch;

  /** The pin of each run that has begun and is newer than {@code start}. */
  private final TreeMap<Long, Long> pinIdsByOpenRun = new TreeMap<>();

  long getEpoch() {
    return epoch;
  }

  SubscribeRequest getStart() {
    return start;
  }

  long getFilterDigest() {
    return filterDigest;
  }

  /** Returns the pins that this position or a later acknowledgement can name. */
  Set<Long> listPinIds() {
    Set<Long> pinIds = new TreeSet<>(pinIdsByOpenRun.values());
    ResumeToken token = getToken();
    if (token != null) {
      pinIds.add(SnapshotPin.getId(token));
    }
    return pinIds;
  }

  /**
   * Must precede each use. A rebuild may have lost the token that resolved {@code start}, together
   * with delivered changes, so a start from before it becomes a token of the former history.
   */
  void advanceToPlan(ClusterMap map, int shard) {
    int lastPlanEpoch = RecoveryPlans.getLastPlanOf(map, shard).getEpoch();
    if (epoch != 0 && planEpoch < lastPlanEpoch && start.getToken().isEmpty()) {
      start = createFormerHistoryStart(map, shard);
    }
    planEpoch = lastPlanEpoch;
  }

  /** Gives the position to {@code newEpoch}. {@code firstStart} applies if the group has none. */
  void claim(long newEpoch, long newFilterDigest, SubscribeRequest firstStart) {
    // Only release 0.1.0 stored LATEST, which would skip the changes since the join.
    boolean isUnresolved =
        start.getFrom() == SubscribeRequest.From.LATEST && !firstStart.getToken().isEmpty();
    if (epoch == 0 || isUnresolved) {
      start = firstStart;
    }
    if (newEpoch != epoch) {
      reset(newEpoch, start);
    }
    filterDigest = newFilterDigest;
  }

  void reset(long newEpoch, SubscribeRequest newStart) {
    epoch = newEpoch;
    start = newStart;
    lastRunBeforeEpoch = lastRun;
    pinIdsByOpenRun.clear();
    ResumeToken token = getToken();
    if (token != null) {
      setToken(token.withRun(0));
    }
  }

  /** Stores {@code token} unless the position has one. */
  void initialize(ResumeToken token) {
    if (getToken() == null) {
      setToken(token);
    }
  }

  /**
   * Returns {@code snapshotStart} in a new run. The position moves only when that run is
   * acknowledged, because this command can arrive after its subscription was abandoned.
   */
  ResumeToken beginRun(ResumeToken snapshotStart) {
    long pinId = SnapshotPin.getId(snapshotStart);
    pinIdsByOpenRun.put(++lastRun, pinId);
    if (pinIdsByOpenRun.size() > MAX_OPEN_RUN_COUNT) {
      pinIdsByOpenRun.pollFirstEntry();
    }
    return snapshotStart.withRun(lastRun);
  }

  /** Stores {@code token} unless it precedes the position. */
  void acknowledge(ResumeToken token) {
    boolean isOfEpoch = token.run() > lastRunBeforeEpoch && token.run() <= lastRun;
    ResumeToken acknowledged = isOfEpoch ? token : token.withRun(0);
    ResumeToken stored = getToken();
    if (stored == null
        || stored.historyId() != token.historyId()
        || TOKEN_ORDER.compare(acknowledged, stored) >= 0) {
      setToken(acknowledged);
      pinIdsByOpenRun.headMap(acknowledged.run(), true).clear();
    }
  }

  byte[] encode() {
    WireWriter output = new WireWriter().writeByte(FORMAT_VERSION).writeVarint(epoch);
    output.writeMessage(start).writeLong(filterDigest);
    output.writeVarint(lastRunBeforeEpoch).writeVarint(lastRun).writeVarint(planEpoch);
    pinIdsByOpenRun.forEach((run, pinId) -> output.writeVarint(run).writeLong(pinId));
    return output.toByteArray();
  }

  /** Returns a position with epoch 0 if {@code value} is null. */
  static GroupPosition decode(@Nullable SystemValue value) {
    GroupPosition position = new GroupPosition();
    if (value == null) {
      return position;
    }
    WireReader input = new WireReader(value.bytes());
    int version = input.readByte();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new MalformedDataException("unsupported group position format version " + version);
    }
    position.epoch = input.readVarint();
    position.start = input.readMessage(SubscribeRequest.parser());
    // Earlier formats are unfiltered and in run 0. The rest of format 2 ordered snapshots.
    if (version == FORMAT_VERSION) {
      position.filterDigest = input.readLong();
      position.lastRunBeforeEpoch = input.readVarint();
      position.lastRun = input.readVarint();
      position.planEpoch = input.readVarint32();
      while (input.hasRemaining()) {
        position.pinIdsByOpenRun.put(input.readVarint(), input.readLong());
      }
    }
    return position;
  }

  private @Nullable ResumeToken getToken() {
    return start.getToken().isEmpty() ? null : ResumeToken.decode(start.getToken());
  }

  private void setToken(ResumeToken token) {
    start = createStart(token);
  }

  /** Returns a start that a rebuilt {@code shard} refuses with {@code TOKEN_HISTORY_MISMATCH}. */
  public static SubscribeRequest createFormerHistoryStart(ClusterMap map, int shard) {
    return createStart(new ResumeToken(map.getHistoryId(), shard, 0, 0, 0));
  }

  public static SubscribeRequest createStart(ResumeToken token) {
    return SubscribeRequest.newBuilder().setToken(token.encode()).build();
  }
}
