package io.raftgraph.testing.history;

import com.google.protobuf.Message;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.SubscribeRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Records what clients sent and received, on one strictly increasing clock. Thread-safe. */
public final class History {
  /** The result to record when a connection breaks or a client stops waiting. */
  public static final ErrorDetail NO_RESPONSE =
      Errors.createDetail(ErrorCode.OUTCOME_UNKNOWN, "the client received no response");

  private final LongSupplier clockNs;
  private final List<Operation> operations = new ArrayList<>();
  private final List<StreamRecord> streams = new ArrayList<>();
  private long lastTimeNs = Long.MIN_VALUE;

  public History(LongSupplier clockNs) {
    this.clockNs = clockNs;
  }

  /** Records that {@code request} is about to be sent, and returns the operation's id. */
  public synchronized int beginOperation(Message request) {
    operations.add(new Operation(readClock(), Long.MAX_VALUE, request, NO_RESPONSE));
    return operations.size() - 1;
  }

  /** Records the response or {@link ErrorDetail} of an operation. */
  public synchronized Operation completeOperation(int operationId, Message result) {
    Operation begun = operations.get(operationId);
    Operation completed = new Operation(begun.startNs(), readClock(), begun.request(), result);
    operations.set(operationId, completed);
    return completed;
  }

  /** Records that a consumer is about to subscribe with {@code request}. */
  public synchronized StreamRecord beginStream(SubscribeRequest request) {
    StreamRecord stream = new StreamRecord(request, this::readClock);
    streams.add(stream);
    return stream;
  }

  /** Returns the operations in the order in which they began. */
  public synchronized List<Operation> getOperations() {
    return List.copyOf(operations);
  }

  synchronized List<StreamRecord> getStreams() {
    return List.copyOf(streams);
  }

  private synchronized long readClock() {
    lastTimeNs = Math.max(lastTimeNs + 1, clockNs.getAsLong());
    return lastTimeNs;
  }
}
