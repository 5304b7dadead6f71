package io.raftgraph.engine.stream;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Stores each consumer group's position in the shard's own log, as a system value that holds the
 * owner's epoch and a {@link SubscribeRequest} with one start field.
 *
 * <p>A position can outlive its group: a late claim can follow the delete. READ and CLAIM therefore
 * ignore one whose epoch is at most {@link GroupState#getCreatedGeneration}.
 */
final class GroupPositions {
  enum Command {
    /** Only returns the position. */
    READ,
    /** Takes ownership. The argument is used if the group has no position yet. */
    CLAIM,
    /** Only returns the position, to its current owner. */
    VERIFY_CLAIM,
    /** Stores the current owner's token only if the position has none. */
    INITIALIZE,
    /** Advances the position of the current owner. */
    ACKNOWLEDGE,
    RESET,
    /** Frees the position of a deleted group. */
    DELETE
  }

  /**
   * The content of a position's system value.
   *
   * @param maxPinVersion the highest {@link SnapshotPin#createdVersion} that was acknowledged in
   *     {@code epoch}, or 0
   * @param filterDigest that of the {@link GroupFilter} with which {@code epoch} was claimed
   * @param version the version of the system value
   */
  private record StoredPosition(
      long epoch,
      SubscribeRequest start,
      long maxPinVersion,
      Restart restart,
      long filterDigest,
      long version) {}

  /** The pin of the newest bootstrap that replaced another position within the current epoch. */
  private record Restart(long pinId, long createdIndex) {
    static final Restart NONE = new Restart(0, 0);

    /** Returns whether {@code token} may have been issued before the pin was created. */
    boolean mayFollowToken(ResumeToken token) {
      return token.index() < createdIndex && PinLease.getPinId(token) != pinId;
    }
  }

  static final String KEY_PREFIX = "group-position/";
  private static final int FORMAT_VERSION = 3;

  /** Stream order. A snapshot's rows precede the plain position with the same sequence. */
  private static final Comparator<ResumeToken> TOKEN_ORDER =
      Comparator.comparingLong(ResumeToken::sequence)
          .thenComparing(token -> !token.isInSnapshot())
          .thenComparingLong(ResumeToken::index)
          .thenComparingLong(
              token -> token.isInSnapshot() ? SnapshotCursor.decode(token).rowCount() : 0);

  private GroupPositions() {}

  static void install(Replicas replicas) {
    LeaderCommand.register(
        replicas, StreamCalls.UPDATE_GROUP_POSITION, GroupPositions::executeCommand);
    replicas.registerCallHandler(
        StreamCalls.GET_GROUP_EPOCH,
        (replica, caller, request) -> {
          StoredPosition stored =
              decodePosition(replica.getState().getSystemValue(KEY_PREFIX + request.readString()));
          caller.reply().writeVarint(stored.epoch()).writeLong(stored.filterDigest());
        });
  }

  /** Returns whether {@code replica} has applied a claim with an epoch above {@code epoch}. */
  static boolean isFenced(Replica replica, String group, long epoch) {
    return getAppliedEpoch(replica, group) > epoch;
  }

  static long getAppliedEpoch(Replica replica, String group) {
    return decodeEpoch(replica.getState().getSystemValue(KEY_PREFIX + group));
  }

  static long decodeEpoch(@Nullable SystemValue position) {
    return decodePosition(position).epoch();
  }

  private static void executeCommand(Replica replica, WireReader request, WireWriter reply) {
    Command command = Command.valueOf(request.readString());
    String key = KEY_PREFIX + request.readString();
    long epoch = request.readVarint();
    long createdGeneration = request.readVarint();
    long filterDigest = request.readLong();
    SubscribeRequest argument = request.readMessage(SubscribeRequest.parser());
    StoredPosition stored = decodePosition(replica.getEvaluator().getSystemValue(key));
    if (stored.epoch() <= createdGeneration) {
      stored = decodePosition(null);
    }
    if (command == Command.READ) {
      reply.writeMessage(stored.start());
      return;
    }
    boolean requiresClaim =
        command == Command.VERIFY_CLAIM
            || command == Command.INITIALIZE
            || command == Command.ACKNOWLEDGE;
    if (requiresClaim ? epoch != stored.epoch() || epoch == 0 : epoch < stored.epoch()) {
      throw new RaftGraphException(StreamErrors.createFencedError(replica.getShard(), epoch));
    }
    if (command == Command.VERIFY_CLAIM) {
      reply.writeMessage(stored.start());
      return;
    }
    if (requiresClaim) {
      StreamErrors.checkHistory(replica, ResumeToken.decode(argument.getToken()));
    }
    long pinVersion =
        command == Command.ACKNOWLEDGE
            ? getPinVersion(replica, ResumeToken.decode(argument.getToken()))
            : 0;
    boolean keepsPosition =
        switch (command) {
          // Only release 0.1.0 stored LATEST, which would skip the changes since the join.
          case CLAIM ->
              stored.epoch() != 0
                  && (stored.start().getFrom() != SubscribeRequest.From.LATEST
                      || argument.getToken().isEmpty());
          case INITIALIZE -> !stored.start().getToken().isEmpty();
          case ACKNOWLEDGE -> isBefore(replica, argument, pinVersion, stored);
          case READ, VERIFY_CLAIM, RESET, DELETE -> false;
        };
    SubscribeRequest start = keepsPosition ? stored.start() : argument;
    Restart restart = epoch == stored.epoch() ? stored.restart() : Restart.NONE;
    if (command == Command.ACKNOWLEDGE && !keepsPosition) {
      ResumeToken token = ResumeToken.decode(argument.getToken());
      String storedToken = stored.start().getToken();
      long storedPinId =
          storedToken.isEmpty() ? 0 : PinLease.getPinId(ResumeToken.decode(storedToken));
      long pinId = PinLease.getPinId(token);
      SnapshotPin pin =
          token.isInSnapshot() && pinId != storedPinId ? findPin(replica, pinId) : null;
      if (pin != null && pin.createdIndex() >= restart.createdIndex()) {
        restart = new Restart(pinId, pin.createdIndex());
      } else if (pinId == 0 && storedPinId != 0) {
        // A late start token of the completed bootstrap must not count as that of a new one.
        pinVersion = getPinVersion(replica, ResumeToken.decode(storedToken));
      }
    }
    byte[] encoded =
        new WireWriter()
            .writeByte(FORMAT_VERSION)
            .writeVarint(epoch)
            .writeMessage(start)
            .writeVarint(epoch == stored.epoch() ? Math.max(stored.maxPinVersion(), pinVersion) : 0)
            .writeLong(restart.pinId())
            .writeVarint(restart.createdIndex())
            .writeLong(command == Command.CLAIM ? filterDigest : stored.filterDigest())
            .toByteArray();
    replica.getEvaluator().setSystemValue(key, command == Command.DELETE ? null : encoded);
    reply.writeMessage(start);
  }

  /** Detects an acknowledgement that was delayed past a later one. */
  private static boolean isBefore(
      Replica replica, SubscribeRequest acknowledged, long pinVersion, StoredPosition stored) {
    if (stored.start().getToken().isEmpty()) {
      return false;
    }
    ResumeToken newToken = ResumeToken.decode(acknowledged.getToken());
    ResumeToken storedToken = ResumeToken.decode(stored.start().getToken());
    if (newToken.historyId() != storedToken.historyId()
        || isLaterBootstrap(pinVersion, stored, storedToken)) {
      return false;
    }
    // The start of any snapshot is a safe position, because a consumer discards its state there.
    boolean beginsSnapshot = newToken.isInSnapshot() && SnapshotCursor.decode(newToken).isAtStart();
    if (beginsSnapshot && pinVersion > stored.maxPinVersion()) {
      return false;
    }
    if (pinVersion == 0
        && !beginsSnapshot
        && storedToken.isInSnapshot()
        && stored.restart().mayFollowToken(newToken)) {
      return true;
    }
    if (pinVersion != 0 && pinVersion < stored.maxPinVersion() && !beginsSnapshot) {
      return true;
    }
    return !isOtherSnapshot(replica, newToken, storedToken)
        && TOKEN_ORDER.compare(newToken, storedToken) < 0;
  }

  /**
   * Returns whether the pin of {@code pinVersion} is known to be newer than {@code storedToken}.
   */
  private static boolean isLaterBootstrap(
      long pinVersion, StoredPosition stored, ResumeToken storedToken) {
    boolean hasOrderedPin = stored.maxPinVersion() != 0 && PinLease.getPinId(storedToken) != 0;
    return pinVersion > (hasOrderedPin ? stored.maxPinVersion() : stored.version());
  }

  /** Returns {@link SnapshotPin#createdVersion}, or 0 if {@code token} names no existing pin. */
  private static long getPinVersion(Replica replica, ResumeToken token) {
    SnapshotPin pin = findPin(replica, PinLease.getPinId(token));
    return pin == null ? 0 : pin.createdVersion();
  }

  private static @Nullable SnapshotPin findPin(Replica replica, long pinId) {
    SystemValue pin =
        pinId == 0 ? null : replica.getEvaluator().getSystemValue(SnapshotPin.createKey(pinId));
    return pin == null ? null : SnapshotPin.decode(pin);
  }

  /** A bootstrap that starts again has another pin, and replaces the former one at any position. */
  private static boolean isOtherSnapshot(
      Replica replica, ResumeToken acknowledged, ResumeToken stored) {
    long pinId = PinLease.getPinId(acknowledged);
    long storedPinId = PinLease.getPinId(stored);
    // While the stored snapshot exists, a token after the rows may be a late one that would skip
    // them.
    return pinId != 0
        && stored.isInSnapshot()
        && pinId != storedPinId
        && (acknowledged.isInSnapshot()
            || replica.getEvaluator().getSystemValue(SnapshotPin.createKey(storedPinId)) == null);
  }

  private static StoredPosition decodePosition(@Nullable SystemValue value) {
    if (value == null) {
      return new StoredPosition(0, SubscribeRequest.getDefaultInstance(), 0, Restart.NONE, 0, 0);
    }
    WireReader input = new WireReader(value.bytes());
    int version = input.readByte();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new MalformedDataException("unsupported group position format version " + version);
    }
    return new StoredPosition(
        input.readVarint(),
        input.readMessage(SubscribeRequest.parser()),
        version == 1 ? 0 : input.readVarint(),
        version == 1 ? Restart.NONE : new Restart(input.readLong(), input.readVarint()),
        version < 3 ? 0 : input.readLong(),
        value.version());
  }
}
