package io.raftgraph.cypher.execution;

import java.util.List;
import java.util.function.Consumer;

/** Collects rows, so that one request to the graph serves many. */
final class BatchingSink extends StreamingSink {
  static final int BATCH_SIZE = 256;

  private final RowBuffer batch;
  private final Consumer<List<Row>> processor;

  BatchingSink(Execution execution, Sink downstream, Consumer<List<Row>> processor) {
    super(downstream);
    batch = new RowBuffer(execution.getBudget());
    this.processor = processor;
  }

  @Override
  public void accept(Row row) {
    batch.add(row);
    if (batch.isFullBatch()) {
      processBatch();
      downstream.flush();
    }
  }

  @Override
  public void flush() {
    processBatch();
    downstream.flush();
  }

  @Override
  public void finish() {
    processBatch();
    downstream.finish();
  }

  private void processBatch() {
    List<Row> rows = batch.getRows();
    rows.removeIf(row -> !downstream.needsRows(row.group()));
    if (!rows.isEmpty()) {
      processor.accept(rows);
    }
    batch.clear();
  }
}
