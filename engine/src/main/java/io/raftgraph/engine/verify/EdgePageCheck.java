package io.raftgraph.engine.verify;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.TaskGuard;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.graph.state.Deletion;
import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.RowCursor;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.VerifyEdgesRequest;
import io.raftgraph.protocol.v1.VerifyEdgesResponse;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Checks one page of a shard's edge halves against their other halves while writes go on.
 *
 * <ol>
 *   <li>The leader reads the page, and waits until the mirrors of its out halves are saved.
 *   <li>Each peer shard names the halves that it lacks, once its own mirrors are saved here.
 *   <li>The leader reads those halves again. A concurrent write has changed them by now, so each
 *       unchanged one is a mismatch.
 * </ol>
 */
final class EdgePageCheck {
  /**
   * Request: {@link VerifyEdgesRequest}, and optionally {@link #isAutomatic}. Reply: {@link
   * VerifyEdgesResponse}.
   */
  static final MessageType CHECK_PAGE = new MessageType(72);

  /**
   * Request: the asking shard, {@link #isAutomatic}, then halves. Reply: those without an equal
   * other half.
   */
  private static final MessageType FIND_UNMATCHED = new MessageType(73);

  /** Request: halves whose edges the source shard logs again. */
  private static final MessageType REWRITE_EDGES = new MessageType(74);

  private static final int PAGE_ROWS = 1024;
  private static final int PAGE_BYTES = 1 << 20;
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(8);

  private final Replica leader;
  private final Caller caller;
  private final VerifyEdgesRequest request;
  private final Mirrors mirrors;
  private final VerifyEdgesResponse.Builder response = VerifyEdgesResponse.newBuilder();
  private final SortedMap<Integer, List<EdgeHalf>> halvesByPeer = new TreeMap<>();
  private final List<EdgeHalf> unmatchedHalves = new ArrayList<>();

  /** Empty selects all shards. */
  private final BitSet selectedPeers = new BitSet();

  /** Set by {@link HalfEdgeRepair}, which repeats a page that fails. */
  private final boolean isAutomatic;

  private int pendingCallCount;

  private EdgePageCheck(
      Replica leader,
      Caller caller,
      VerifyEdgesRequest request,
      boolean isAutomatic,
      Mirrors mirrors) {
    this.isAutomatic = isAutomatic;
    this.mirrors = mirrors;
    this.leader = leader;
    this.caller = caller;
    this.request = request;
    request.getPeerShardsList().forEach(selectedPeers::set);
  }

  static void install(Replicas replicas, Mirrors mirrors) {
    replicas.registerCallHandler(
        CHECK_PAGE,
        (replica, caller, input) -> {
          var check =
              new EdgePageCheck(
                  replica,
                  caller,
                  input.readMessage(VerifyEdgesRequest.parser()),
                  input.hasRemaining() && input.readBoolean(),
                  mirrors);
          awaitLeaderRead(replica, caller, check::startCheck);
        });
    replicas.registerCallHandler(
        FIND_UNMATCHED, (replica, caller, input) -> findUnmatched(mirrors, replica, caller, input));
    LeaderCalls.register(
        replicas,
        REWRITE_EDGES,
        (leader, caller, input) -> {
          for (EdgeHalf half : decodeHalves(input)) {

            leader.getEvaluator().rewriteEdge(half.toMutation());
            LeaderCalls.proposeLargeEntry(leader);
          }
          LeaderCalls.awaitCommit(leader, caller, caller::reply);
        });
  }

  private void startCheck() {
    try {
      readPage(new RowCursor(leader.getState().getGraph(), request.getPosition().toByteArray()));
    } catch (MalformedDataException _) {
      caller.fail(ErrorCode.INVALID_ARGUMENT, "position must be the next_position of a response");
      return;
    }
    awaitMirrors(
        mirrors,
        leader,
        caller,
        halvesByPeer.keySet(),
        () ->
            callShards(
                FIND_UNMATCHED,
                halvesByPeer,
                () -> awaitLeaderRead(leader, caller, this::confirmMismatches)));
  }

  private void readPage(RowCursor row) {
    int byteCount = 0;
    for (int rowCount = 1; row.next(); rowCount++) {
      if (!row.isVertex()
          && (selectedPeers.isEmpty()
              || selectedPeers.get(leader.getState().getShardOf(row.neighbor())))) {
        halvesByPeer
            .computeIfAbsent(leader.getState().getShardOf(row.neighbor()), _ -> new ArrayList<>())
            .add(EdgeHalf.copyOf(row));
        response.setCheckedCount(response.getCheckedCount() + 1);
        byteCount +=
            row.vertex().length()
                + row.neighbor().length()
                + row.key().length()
                + row.properties().length();
      }
      if (rowCount == PAGE_ROWS || byteCount >= PAGE_BYTES) {
        response.setNextPosition(ByteString.copyFrom(row.getPosition()));
        return;
      }
    }
  }

  private static void findUnmatched(
      Mirrors mirrors, Replica replica, Caller caller, WireReader input) {
    int askingShard = input.readVarint32();
    boolean isAutomatic = input.readBoolean();
    List<EdgeHalf> halves = decodeHalves(input);
    awaitLeaderRead(
        replica,
        caller,
        () -> {
          EdgeCursor cursor = new EdgeCursor();
          halves.removeIf(
              half ->
                  half.existsIn(replica.getState().getGraph(), half.direction().reverse(), cursor));
          if (isAutomatic && failIfBeingDeleted(replica, caller, halves)) {
            return;
          }
          awaitMirrors(
              mirrors,
              replica,
              caller,
              halves.isEmpty() ? Set.of() : Set.of(askingShard),
              () -> encodeHalves(halves, caller.reply()));
        });
  }

  /** A rewritten edge has a new version, which a running deletion would take for a later write. */
  private static boolean failIfBeingDeleted(Replica leader, Caller caller, List<EdgeHalf> halves) {
    if (halves.isEmpty()) {
      return false;
    }
    Set<Slice> vertices =
        leader.getEvaluator().listSystemValues(Deletion.KEY_PREFIX).values().stream()
            .map(value -> Deletion.decode(value.bytes()).getVertex())
            .collect(Collectors.toSet());
    boolean isBeingDeleted =
        halves.stream()
            .anyMatch(half -> vertices.contains(half.source()) || vertices.contains(half.target()));
    if (isBeingDeleted) {
      caller.fail(
          ErrorCode.UNAVAILABLE,
          "the edges of a vertex in this page are being deleted; repeat the repair");
    }
    return isBeingDeleted;
  }

  private void confirmMismatches() {
    SortedMap<Integer, List<EdgeHalf>> mismatchesBySourceShard = new TreeMap<>();
    EdgeCursor cursor = new EdgeCursor();
    unmatchedHalves.removeIf(
        half -> !half.existsIn(leader.getState().getGraph(), half.direction(), cursor));
    if (isAutomatic && failIfBeingDeleted(leader, caller, unmatchedHalves)) {
      return;
    }
    for (EdgeHalf half : unmatchedHalves) {
      response.addMismatches(half.toEdge());
      mismatchesBySourceShard
          .computeIfAbsent(leader.getState().getShardOf(half.source()), _ -> new ArrayList<>())
          .add(half);
    }
    callShards(
        REWRITE_EDGES,
        request.getRepair() ? mismatchesBySourceShard : Map.of(),
        () -> caller.reply().writeMessage(response.build()));
  }

  /** Calls each shard's leader, and runs {@code onReplies} unless a call fails the check. */
  private void callShards(
      MessageType type, Map<Integer, List<EdgeHalf>> halvesByShard, Runnable onReplies) {
    pendingCallCount = halvesByShard.size();
    if (pendingCallCount == 0) {
      onReplies.run();
    }
    Consumer<WireReader> onReply =
        reply -> {
          unmatchedHalves.addAll(decodeHalves(reply));
          if (--pendingCallCount == 0) {
            onReplies.run();
          }
        };
    EngineLoop loop = leader.getLoop();
    halvesByShard.forEach(
        (shard, halves) -> {
          Consumer<WireWriter> writeRequest =
              output ->
                  encodeHalves(
                      halves,
                      type.equals(FIND_UNMATCHED)
                          ? output.writeVarint(leader.getShard()).writeBoolean(isAutomatic)
                          : output);
          loop.getCalls()
              .callLeader(
                  shard,
                  type,
                  loop.getNowNs() + TIMEOUT_NS,
                  ShardCall.of(writeRequest, onReply, this::failCheck));
        });
  }

  private void failCheck(ErrorDetail error) {
    if (pendingCallCount > 0) {
      pendingCallCount = 0;
      caller.fail(error);
    }
  }

  private static void awaitLeaderRead(Replica replica, Caller caller, Runnable onReady) {
    Runnable onRead =
        () -> {
          if (!replica.isLeader()) {
            caller.redirect();
          } else {
            new TaskGuard(replica, "a verification").runStep(onReady, caller);
          }
        };
    replica.awaitLeaderRead(Waiter.of(onRead, caller::redirect));
  }

  private static void awaitMirrors(
      Mirrors mirrors, Replica leader, Caller caller, Set<Integer> shards, Runnable onSaved) {
    BitSet targets = new BitSet();
    shards.forEach(targets::set);
    EngineLoop loop = leader.getLoop();
    mirrors
        .getSender(leader)
        .awaitSaved(targets, loop.getNowNs() + TIMEOUT_NS, Waiter.of(onSaved, caller::redirect));
  }

  private static void encodeHalves(List<EdgeHalf> halves, WireWriter output) {
    halves.forEach(half -> half.encode(output));
  }

  private static List<EdgeHalf> decodeHalves(WireReader input) {
    List<EdgeHalf> halves = new ArrayList<>();
    while (input.hasRemaining()) {
      halves.add(EdgeHalf.decode(input));
    }
    return halves;
  }
}
