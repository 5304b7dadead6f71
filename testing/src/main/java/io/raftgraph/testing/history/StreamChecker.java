package io.raftgraph.testing.history;

import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.SnapshotRow;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that one consumer received exactly its shard's log, from the right position (P4, P6). */
final class StreamChecker {
  private static final long UNKNOWN = -1;

  private final CommittedLog log;
  private final ShardTimeline timeline;
  private final SubscribeRequest request;
  private final long startNs;
  private final Map<ElementId, SnapshotRow> snapshotRows = new HashMap<>();
  private long position = UNKNOWN;

  StreamChecker(CommittedLog log, ShardTimeline timeline, StreamRecord stream) {
    this.log = log;
    this.timeline = timeline;
    request = stream.getRequest();
    startNs = stream.getStartNs();
  }

  /** Must be called in time order with all other users of the timeline. */
  void checkDelivery(StreamRecord.Delivery delivery) {
    StreamBatch batch = delivery.batch();
    if (batch.hasError()) {
      require(Errors.isTransient(batch.getError().getCode()), "wrong error", batch);
      return;
    }
    long lastSequence = batch.getLastSequence();
    require(timeline.observeSequence(lastSequence, delivery.timeNs()), "unsaved changes", batch);
    boolean startsAtLatest =
        position == UNKNOWN && request.getFrom() == SubscribeRequest.From.LATEST;
    if (position == UNKNOWN) {
      position = getStartSequence(batch);
    }
    require(position <= lastSequence, "a step back from " + position, batch);
    if (startsAtLatest || batch.getType() == StreamBatch.Type.END) {
      require(lastSequence >= timeline.getCommittedSequence(startNs), "a stale position", batch);
    }
    require(
        continuesLog(request, log.getChanges(request.getShard()), position, batch),
        "not the log after " + position,
        batch);
    position = lastSequence;
    for (SnapshotRow row : batch.getRowsList()) {
      ElementId element = ElementId.of(row.getOperation(), row.getVertex(), row.getEdge());
      require(snapshotRows.put(element, row) == null, "a repeated row", batch);
    }
    if (batch.getType() == StreamBatch.Type.SNAPSHOT_END) {
      checkSnapshot(batch);
    }
  }

  /**
   * Returns whether {@code stream} delivered only transient errors and a range of {@code changes}.
   */
  static boolean matchesLog(StreamRecord stream, List<Change> changes) {
    long sequence = UNKNOWN;
    for (StreamRecord.Delivery delivery : stream.getDeliveries()) {
      StreamBatch batch = delivery.batch();
      long startSequence = sequence == UNKNOWN ? getStartSequence(batch) : sequence;
      if (batch.hasError()
          ? !Errors.isTransient(batch.getError().getCode())
          : !continuesLog(stream.getRequest(), changes, startSequence, batch)) {
        return false;
      }
      sequence = batch.hasError() ? sequence : batch.getLastSequence();
    }
    return true;
  }

  private static long getStartSequence(StreamBatch batch) {
    return batch.getChangesCount() > 0
        ? batch.getChanges(0).getSequence() - 1
        : batch.getLastSequence();
  }

  private static boolean continuesLog(
      SubscribeRequest request, List<Change> changes, long sequence, StreamBatch batch) {
    return sequence <= batch.getLastSequence()
        && batch.getLastSequence() <= changes.size()
        && changes.subList((int) sequence, (int) batch.getLastSequence()).stream()
            .filter(change -> matchesFilter(request, change))
            .toList()
            .equals(batch.getChangesList());
  }

  private static boolean matchesFilter(SubscribeRequest request, Change change) {
    return request.getOperationsCount() == 0
        || request.getOperationsList().contains(change.getOperation());
  }

  private void checkSnapshot(StreamBatch end) {
    for (ElementId element : log.getElements()) {
      Change state = log.getState(element, position);
      if (state != null
          && log.getShard(element) == request.getShard()
          && matchesFilter(request, state)) {
        SnapshotRow row = snapshotRows.remove(element);
        require(
            row != null
                && LinearizabilityChecker.hasContent(
                    state, row.getAfter().getPropertiesList(), row.getEdge().getTimestampMs()),
            "a missing or wrong row of " + element,
            end);
      }
    }
    require(snapshotRows.isEmpty(), "rows of the absent " + snapshotRows.keySet(), end);
  }

  private void require(boolean condition, String finding, StreamBatch batch) {
    if (!condition) {
      throw new PromiseViolation("P4", "stream", request, "delivered", finding + ":", batch);
    }
  }
}
