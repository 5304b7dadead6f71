package io.raftgraph.engine.stream;

import io.raftgraph.graph.log.EntryReader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.List;

/**
 * Selects changes and snapshot rows by operation and label.
 *
 * @param operationMask has the bit of each selected {@code Change.Operation} number
 * @param labels empty to select all labels
 */
public record ChangeFilter(int operationMask, List<Slice> labels) {
  public static final ChangeFilter ALL = new ChangeFilter(-1, List.of());
  private static final int MAX_LABEL_COUNT = 64;

  public static ChangeFilter fromRequest(SubscribeRequest request) {
    int operationMask = request.getOperationsCount() == 0 ? ALL.operationMask : 0;
    for (Change.Operation operation : request.getOperationsList()) {
      if (operation == Change.Operation.UNRECOGNIZED
          || operation == Change.Operation.OPERATION_UNSPECIFIED) {
        throw new RaftGraphException(
            ErrorCode.INVALID_ARGUMENT,
            "operations must be PUT_ or DELETE_ with VERTEX, OUT_EDGE or IN_EDGE");
      }
      operationMask |= 1 << operation.getNumber();
    }
    if (request.getLabelsCount() > MAX_LABEL_COUNT) {
      throw new RaftGraphException(
          ErrorCode.LIMIT_EXCEEDED, "labels has more than " + MAX_LABEL_COUNT + " values");
    }
    List<Slice> labels = request.getLabelsList().stream().map(Slice::of).toList();
    if (labels.stream()
        .anyMatch(label -> label.isEmpty() || label.length() > Limits.MAX_LABEL_BYTES)) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          "each value of labels must have 1 to " + Limits.MAX_LABEL_BYTES + " bytes");
    }
    return new ChangeFilter(operationMask, labels);
  }

  public boolean matches(int operationNumber, Slice label) {
    return matchesOperation(operationNumber) && (labels.isEmpty() || labels.contains(label));
  }

  /** Tests the current change of {@code entry}, and reads its label only if needed. */
  public boolean matches(EntryReader entry) {
    return labels.isEmpty()
        ? matchesOperation(entry.operationNumber())
        : matches(entry.operationNumber(), entry.label());
  }

  private boolean matchesOperation(int operationNumber) {
    return (operationMask & (1 << operationNumber)) != 0;
  }

  public void writeTo(WireWriter output) {
    output.writeInt(operationMask).writeVarint(labels.size());
    labels.forEach(label -> label.writeDelimited(output));
  }

  public static ChangeFilter readFrom(WireReader input) {
    int operationMask = input.readInt();
    Slice[] labels = new Slice[input.readVarint32()];
    Arrays.setAll(labels, _ -> Slice.of(input.readBytes()));
    return new ChangeFilter(operationMask, List.of(labels));
  }
}
