package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * The records of {@link ExpandOutput.PartialAggregates}.
 *
 * <pre>
 * record = status:i8, neighbor*, delimited partial*, bytes before the first partial:i32, neighbor count:i32
 * </pre>
 */
public final class AggregateRecords {
  private AggregateRecords() {}

  /** Completes the record that begins at {@code recordOffset} and has its neighbors. */
  static void writePartials(
      Aggregator aggregator,
      int groupCount,
      int neighborCount,
      int recordOffset,
      WireWriter output) {
    int prefixBytes = output.size() - recordOffset;
    for (int group = 0; group < groupCount; group++) {
      int start = output.beginDelimited();
      aggregator.writePartial(group, output);
      output.endDelimited(start);
    }
    output.writeInt(prefixBytes).writeInt(neighborCount);
  }

  public static int getNeighborCount(Slice record) {
    return ShortRanges.getInt(record.array(), record.end() - Integer.BYTES);
  }

  /** Returns the status and the neighbors, as a record for {@link EdgeListReader}. */
  public static Slice getNeighbors(Slice record) {
    return new Slice().wrap(record.array(), record.offset(), getPrefixBytes(record));
  }

  /** Returns the delimited inputs of {@link Aggregator#mergePartial}. */
  public static WireReader getPartials(Slice record) {
    int prefixBytes = getPrefixBytes(record);
    return new WireReader(
        record.array(), record.offset() + prefixBytes, record.length() - prefixBytes);
  }

  private static int getPrefixBytes(Slice record) {
    return ShortRanges.getInt(record.array(), record.end() - 2 * Integer.BYTES);
  }
}
