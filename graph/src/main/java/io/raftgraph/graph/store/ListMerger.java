package io.raftgraph.graph.store;

import java.io.IOException;

/** Writes one changed edge list and its {@link ListIndex}, in steps of bounded size. */
final class ListMerger {
  int recordCount;
  long recordBytes;

  private final SnapshotOutput output;
  private final MergedListReader reader = new MergedListReader();
  private final EdgeRun run = new EdgeRun();
  private final ListIndexWriter indexWriter = new ListIndexWriter();
  private boolean isIndexed;
  private int degree;

  ListMerger(SnapshotOutput output) {
    this.output = output;
  }

  void open(GraphView source, ListId list) {
    degree = Math.toIntExact(reader.locate(source, list));
    reader.seek(null, Long.MIN_VALUE, Long.MAX_VALUE);
    recordCount = 0;
    recordBytes = 0;
    isIndexed = indexWriter.beginList(degree);
  }

  /**
   * Writes until the output reaches {@code positionLimit}; returns whether the list is complete.
   */
  boolean writeUntil(long positionLimit) throws IOException {
    while (output.getPosition() < positionLimit) {
      EdgeRecord record = reader.next();
      if ((record == null) != (recordCount == degree)) {
        throw new IllegalStateException(
            "a list does not have its stored degree "
                + degree
                + ": insertEdge named an existing edge");
      }
      if (record == null) {
        if (isIndexed) {
          indexWriter.writeIndex(recordBytes, output);
        }
        return true;
      }
      writeRun(record);
    }
    return false;
  }

  /** Copies {@code first} and the run that follows it as one range. */
  private void writeRun(EdgeRecord first) throws IOException {
    int start = first.start;
    if (isIndexed) {
      indexWriter.addRecord(first.hashIdentity(), recordBytes);
    }
    reader.openRun(run, Long.MIN_VALUE);
    for (recordCount++; run.next(); recordCount++) {
      if (isIndexed) {
        indexWriter.addRecord(run.hashIdentity(), recordBytes + run.getRecordOffset() - start);
      }
    }
    first.moveTo(run.getRecordOffset());
    output.write(first.array, start, first.end - start);
    recordBytes += first.end - start;
  }
}
