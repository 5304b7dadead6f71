package io.raftgraph.engine.stream.fetch;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.stream.SnapshotCursor;
import io.raftgraph.engine.stream.StreamErrors;
import io.raftgraph.engine.stream.position.GroupPositions;
import io.raftgraph.engine.stream.snapshot.SnapshotPin;
import io.raftgraph.engine.stream.snapshot.SnapshotView;
import io.raftgraph.engine.stream.snapshot.SnapshotViews;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.storage.file.CorruptFileException;
import java.util.function.BooleanSupplier;

/**
 * One fetch of snapshot rows on a replica. A reply without rows whose position has left the
 * snapshot marks the snapshot's end.
 */
final class SnapshotFetch {
  private final EngineLoop loop;
  private final Caller caller;
  private final FetchRequest request;
  private final SnapshotScan scan;
  private final Runnable onDamage;

  private SnapshotFetch(
      EngineLoop loop, Caller caller, FetchRequest request, SnapshotView view, Runnable onDamage) {
    this.onDamage = onDamage;
    this.loop = loop;
    this.caller = caller;
    this.request = request;
    this.scan = SnapshotScan.create(view, request);
  }

  static void start(
      Replica replica,
      Caller caller,
      FetchRequest request,
      HistoryReader history,
      SnapshotViews views) {
    // The pin decides even if another pin keeps the view, so that all replicas give one answer.
    String pinKey = SnapshotPin.createKey(SnapshotCursor.decode(request.position()).pinId());
    BooleanSupplier lacksPin =
        () ->
            replica.getAppliedIndex() >= request.position().index()
                && replica.getState().getSystemValue(pinKey) == null;
    FetchOptions options = request.options();
    if (!lacksPin.getAsBoolean()
        && GroupPositions.getAppliedEpoch(replica, options.group()) >= options.epoch()) {
      readRows(replica, caller, request, history, views);
      return;
    }
    // The pin may be unapplied, and so may an expiry that a group's former owner has seen.
    replica.awaitReadIndex(
        Waiter.of(
            () -> {
              if (replica.getHistoryId() != request.position().historyId()) {
                redirectFetch(replica, caller);
              } else if (!options.group().isEmpty()
                  && GroupPositions.isFenced(replica, options.group(), options.epoch())) {
                caller.fail(StreamErrors.createFencedError(replica.getShard(), options.epoch()));
              } else if (lacksPin.getAsBoolean()) {
                caller.fail(
                    StreamErrors.createExpiredError(
                        "the snapshot of token", PositionFinder.getEarliest(replica)));
              } else {
                readRows(replica, caller, request, history, views);
              }
            },
            () -> redirectFetch(replica, caller)));
  }

  private static void readRows(
      Replica replica,
      Caller caller,
      FetchRequest request,
      HistoryReader history,
      SnapshotViews views) {
    ResumeToken snapshotPosition = request.position().withSnapshotCursor(null);
    SnapshotView view = views.getViews(replica).get(snapshotPosition.index());
    if (view != null) {
      // A view that survived a rebuild has the former history id, but the same entries.
      if (view.getPosition().term() != snapshotPosition.term()
          || view.getPosition().sequence() != snapshotPosition.sequence()) {
        caller.fail(SnapshotCursor.createInvalidError().getDetail());
        return;
      }
      if (!request.options().isProbe()) {
        views.getReads().recordRead(replica.getShard(), SnapshotPin.getId(request.position()));
      }
      history.submitSnapshotRead(
          caller,
          new SnapshotFetch(
              replica.getLoop(), caller, request, view, () -> views.discardView(replica, view)));
    } else {
      redirectFetch(replica, caller);
    }
  }

  private static void redirectFetch(Replica replica, Caller caller) {
    caller.redirect(
        StreamErrors.createUnavailableError(replica.getShard(), "holds the snapshot of token"));
  }

  SnapshotScan getScan() {
    return scan;
  }

  boolean isUrgent() {
    return request.isUrgent(caller);
  }

  void sendRows(SnapshotScan.Result result) {
    if (caller.leaveQueue()) {
      ResumeToken position = result.advancePosition(request.position());
      Slice rows = new Slice().wrap(result.rows());
      new FetchReply(position, position.index() + 1, FetchReply.Progress.BEHIND, rows)
          .sendTo(caller, request, loop.getNodeId());
    }
  }

  void failRead(Exception failure) {
    if (failure instanceof CorruptFileException) {
      onDamage.run();
    }
    if (!caller.leaveQueue()) {
      return;
    }
    if (failure instanceof RaftGraphException refusal) {
      caller.fail(refusal.getDetail());
    } else {
      caller.redirect(StreamErrors.recordScanFailure(loop, request.position().shard(), failure));
    }
  }
}
