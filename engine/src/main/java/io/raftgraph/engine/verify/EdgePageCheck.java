package io.raftgraph.engine.verify;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.TaskGuard;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.EdgeHalves;
import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.RowCursor;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.VerifyEdgesRequest;
import io.raftgraph.protocol.v1.VerifyEdgesResponse;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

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
  private static final int PAGE_ROWS = 1024;
  private static final int PAGE_BYTES = 1 << 20;

  private final Replica leader;
  private final Caller caller;
  private final VerifyEdgesRequest request;
  private final Mirrors mirrors;
  private final VerifyEdgesResponse.Builder response = VerifyEdgesResponse.newBuilder();
  private final SortedMap<Integer, List<EdgeHalf>> halvesByPeer = new TreeMap<>();
  private final EdgeCalls calls;

  /** Empty selects all shards. */
  private final BitSet selectedPeers = new BitSet();

  private EdgePageCheck(
      Replica leader, Caller caller, VerifyEdgesRequest request, Mirrors mirrors) {
    this.mirrors = mirrors;
    this.leader = leader;
    this.caller = caller;
    this.request = request;
    calls = new EdgeCalls(leader.getLoop(), caller::fail);

    request.getPeerShardsList().forEach(selectedPeers::set);
  }

  static void install(Replicas replicas, Mirrors mirrors) {
    replicas.registerCallHandler(
        MessageType.CHECK_EDGE_PAGE,
        (replica, caller, input) -> {
          var check =
              new EdgePageCheck(
                  replica, caller, input.readMessage(VerifyEdgesRequest.parser()), mirrors);

          awaitLeaderRead(replica, caller, check::startCheck);
        });
    replicas.registerCallHandler(
        MessageType.FIND_UNMATCHED_HALVES,
        (replica, caller, input) -> findUnmatched(mirrors, replica, caller, input));
  }

  private void startCheck() {
    try {
      readPage(new RowCursor(leader.getState().getGraph(), request.getPosition().toByteArray()));
    } catch (MalformedDataException _) {
      caller.fail(ErrorCode.INVALID_ARGUMENT, "position must be the next_position of a response");
      return;
    }

    EdgeCalls.awaitMirrors(
        mirrors,
        leader,
        caller,
        halvesByPeer.keySet(),
        () ->
            calls.findUnmatched(
                leader.getShard(),
                halvesByPeer,
                halves -> awaitLeaderRead(leader, caller, () -> confirmMismatches(halves))));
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
    EdgeHalves request = input.readMessage(EdgeHalves.parser());
    List<EdgeHalf> halves = EdgeCalls.decodeHalves(request);
    awaitLeaderRead(
        replica,
        caller,
        () -> {
          EdgeCursor cursor = new EdgeCursor();
          halves.removeIf(
              half ->
                  half.existsIn(replica.getState().getGraph(), half.direction().reverse(), cursor));
          EdgeCalls.awaitMirrors(
              mirrors,
              replica,
              caller,
              halves.isEmpty() ? Set.of() : Set.of(request.getAskingShard()),
              () -> caller.reply().writeMessage(EdgeCalls.encodeHalves(halves).build()));
        });
  }

  private void confirmMismatches(List<EdgeHalf> unmatchedHalves) {
    EdgeCursor cursor = new EdgeCursor();
    unmatchedHalves.stream()
        .filter(half -> half.existsIn(leader.getState().getGraph(), half.direction(), cursor))
        .forEach(half -> response.addMismatches(half.toEdge()));
    caller.reply().writeMessage(response.build());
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
}
