package io.raftgraph.engine.query.buffer;

import io.raftgraph.graph.traversal.Aggregator;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A table, a writer and an aggregator that a loop's requests use in turn for their final results,
 * so that they stay in the processor's cache. State that waits for a message is allocated instead:
 * pooled buffers are cold by the time they are reused (journal/query-read-path.md).
 */
public final class ScratchBuffers {
  /** A buffer that grew beyond this size is not reused. */
  public static final int MAX_BYTES = 32 << 10;

  private @Nullable WireWriter idleWriter;
  private @Nullable SliceTable idleTable;

  private @Nullable Aggregator idleAggregator;

  public Aggregator acquireAggregator() {
    Aggregator aggregator = idleAggregator == null ? new Aggregator() : idleAggregator;
    idleAggregator = null;
    return aggregator;
  }

  /** {@code aggregator} must have only one group. */
  public void releaseAggregator(Aggregator aggregator) {
    idleAggregator = aggregator;
  }

  public WireWriter acquireWriter() {
    WireWriter writer = idleWriter == null ? new WireWriter() : idleWriter.clear();
    idleWriter = null;
    return writer;
  }

  public SliceTable acquireTable() {
    SliceTable table = idleTable == null ? new SliceTable(0) : idleTable.clear();
    idleTable = null;
    return table;
  }

  public void releaseWriter(WireWriter writer) {
    if (writer.size() <= MAX_BYTES) {
      idleWriter = writer;
    }
  }

  public void releaseTable(SliceTable table) {
    if (table.getMemoryBytes() <= MAX_BYTES) {
      idleTable = table;
    }
  }
}
