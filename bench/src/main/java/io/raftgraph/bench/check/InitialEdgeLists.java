package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.EdgeLabel;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The data set's edge lists of one label and direction. A list is a range of positions, newest
 * first.
 */
interface InitialEdgeLists {
  /** Returns the first position of the list of {@code vertex}, which may be the vertex count. */
  int getStart(int vertex);

  int getEdgeNumber(int position);

  int getNeighbor(int position);

  long getTimestampMs(int vertex, int position);

  /** Outgoing lists, computed on demand. */
  record Outgoing(DataSet dataSet, EdgeLabel label) implements InitialEdgeLists {
    @Override
    public int getStart(int vertex) {
      return dataSet.getFirstEdge(label, vertex);
    }

    @Override
    public int getEdgeNumber(int position) {
      return position;
    }

    @Override
    public int getNeighbor(int position) {
      return dataSet.getTarget(label, position);
    }

    @Override
    public long getTimestampMs(int vertex, int position) {
      return dataSet.getTimestampMs(label, vertex, position);
    }
  }

  /** Incoming lists, stored in 12 bytes per edge. */
  final class Incoming implements InitialEdgeLists {
    private static final int EDGE_NUMBER_BITS = 31;

    private final int[] starts;

    /** Each entry holds the edge's age in milliseconds above its number. */
    private final long[] entries;

    private final int[] sources;

    Incoming(DataSet dataSet, EdgeLabel label) {
      int vertexCount = dataSet.getVertexCount(label.getTargetLabel());
      Grouping grouping =
          Grouping.groupItems(
              dataSet.getEdgeCount(label), vertexCount, edge -> dataSet.getTarget(label, edge));
      starts = grouping.starts();
      entries =
          Arrays.stream(grouping.items())
              .parallel()
              .mapToLong(
                  edge ->
                      ((DataSet.END_TIME_MS - dataSet.getEdge(label, edge).timestampMs())
                              << EDGE_NUMBER_BITS)
                          + edge)
              .toArray();
      IntStream.range(0, vertexCount)
          .parallel()
          .forEach(vertex -> Arrays.sort(entries, starts[vertex], starts[vertex + 1]));
      sources = new int[entries.length];
      Arrays.parallelSetAll(
          sources, position -> dataSet.findSource(label, getEdgeNumber(position)));
    }

    @Override
    public int getStart(int vertex) {
      return starts[vertex];
    }

    @Override
    public int getEdgeNumber(int position) {
      return (int) entries[position] & Integer.MAX_VALUE;
    }

    @Override
    public int getNeighbor(int position) {
      return sources[position];
    }

    @Override
    public long getTimestampMs(int vertex, int position) {
      return DataSet.END_TIME_MS - (entries[position] >>> EDGE_NUMBER_BITS);
    }
  }
}
