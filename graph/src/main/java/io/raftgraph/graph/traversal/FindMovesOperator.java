package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.EdgeMoves;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Tells whether an edge in a step's lists of one vertex may have crossed a timestamp within a range
 * of the log. The record is one boolean.
 */
public final class FindMovesOperator implements LocalOperator {
  private final SliceList labels = new SliceList();
  private boolean followsOut;
  private boolean followsIn;
  private long timestampMs;
  private long afterIndex;
  private long minAppliedIndex;

  FindMovesOperator() {}

  /**
   * Encodes the parameters.
   *
   * @param afterIndex the range begins after this log index, and ends at the replica's
   * @param minAppliedIndex a replica below this index cannot rule a move out
   */
  public static void writeParameters(
      Step step, long timestampMs, long afterIndex, long minAppliedIndex, WireWriter output) {
    output
        .writeByte(FIND_MOVES)
        .writeBoolean(step.getDirection() != Direction.IN)
        .writeBoolean(step.getDirection() != Direction.OUT)
        .writeLong(timestampMs)
        .writeVarint(afterIndex)
        .writeVarint(minAppliedIndex);
    SliceList.write(step.getLabelsList(), output);
  }

  public static boolean readRecord(Slice record) {
    return new WireReader(record.toByteArray()).readBoolean();
  }

  @Override
  public void configure(WireReader parameters) {
    followsOut = parameters.readBoolean();
    followsIn = parameters.readBoolean();
    timestampMs = parameters.readLong();
    afterIndex = parameters.readVarint();
    minAppliedIndex = parameters.readVarint();
    labels.read(parameters);
  }

  @Override
  public void beginRecord(GraphStore store, Slice vertex, long argument, WireWriter output) {
    store.applyQueue();
    EdgeMoves moves = store.getEdgeMoves();
    output.writeBoolean(
        moves.getLogIndex() < minAppliedIndex
            || (followsOut && mayHaveCrossed(moves, vertex, EdgeDirection.OUT))
            || (followsIn && mayHaveCrossed(moves, vertex, EdgeDirection.IN)));
  }

  private boolean mayHaveCrossed(EdgeMoves moves, Slice vertex, EdgeDirection direction) {
    List<Slice> labelList = IntStream.range(0, labels.size()).mapToObj(labels::get).toList();
    return moves.mayHaveCrossed(vertex, direction, labelList, timestampMs, afterIndex);
  }
}
