package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeRun;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;

/** Selects all edges of an {@link EdgeRun}, with one tight loop for each kind of output. */
final class RunSelector {
  private RunSelector() {}

  /** Returns whether every edge of a list matches {@code parameters} and has an output below. */
  static boolean supports(ExpandParameters parameters) {
    return parameters.labels.size() == 1
        && parameters.followsOut != parameters.followsIn
        && parameters.edgeFilter == null
        && parameters.neighborLabels.isEmpty()
        && !parameters.hasNeighbors
        && !parameters.listsNeighbors
        && (!parameters.returnsEdges
            || parameters.projection.selectsAll()
            || parameters.projection.selectsNone());
  }

  /** Returns the number of selected edges, at most {@code maxCount}. */
  static int selectEdges(
      EdgeRun run, int maxCount, ExpandParameters parameters, WireWriter output) {
    if (parameters.aggregatesEdges) {
      return parameters.aggregator.addRun(run, maxCount);
    }
    return parameters.returnsEdges
        ? writeEdges(run, maxCount, parameters, output)
        : writeNeighbors(run, maxCount, output);
  }

  /** Writes what {@link EdgeListReader#writeEdge} does without a projection. */
  private static int writeNeighbors(EdgeRun run, int maxCount, WireWriter output) {
    int offset = output.reserve((maxCount + 1) * EdgeRun.MAX_FIELD_BYTES);
    byte[] target = output.array();
    int count = 0;
    for (; count < maxCount && run.next(); count++) {
      offset = run.writeNeighbor(target, offset);
      target[offset++] = 0;
    }
    output.truncate(offset);
    return count;
  }

  /** Writes what {@link EdgeListReader#writeEdge} does with a projection. */
  private static int writeEdges(
      EdgeRun run, int maxCount, ExpandParameters parameters, WireWriter output) {
    Slice only = parameters.onlyNeighbor;
    Slice label = parameters.labels.get(0);
    int count = 0;
    for (; count < maxCount && run.next(); count++) {
      int start = output.reserve(2 * EdgeRun.MAX_FIELD_BYTES);
      byte[] target = output.array();
      int detailsOffset = run.writeNeighbor(target, start) + 1;
      if (!only.isEmpty()
          && !Arrays.equals(
              target, start + 1, detailsOffset - 1, only.array(), only.offset(), only.end())) {
        output.truncate(start);
        continue;
      }
      int offset = run.writeTimestamp(target, detailsOffset);
      target[offset] = (byte) (parameters.followsIn ? 1 : 0);
      output.truncate(run.writeVersion(target, offset + 1));
      label.writeDelimited(output);
      offset = output.reserve(EdgeRun.MAX_FIELD_BYTES);
      output.truncate(run.writeKey(output.array(), offset));
      if (parameters.projection.selectsAll()) {
        run.writeProperties(output);
      }
      output.endDelimited(detailsOffset);
    }
    return count;
  }
}
