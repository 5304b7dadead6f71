package io.raftgraph.bulk.conversion;

import io.raftgraph.bulk.input.InputFile;
import io.raftgraph.bulk.input.Row;
import io.raftgraph.bulk.input.RowFormat;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Map;

/** An input file that has been analyzed. */
public interface ImportSource {
  RowFormat getFormat();

  default InputFile getFile() {
    return getFormat().file();
  }

  long getRowCount();

  boolean hasOnlyVertices();

  /** Returns the type of each property that is read from a column. */
  Map<String, String> getPropertyTypes();

  /**
   * Appends the encoded {@link Mutation} of one row to {@code output}. Thread-safe.
   *
   * @param rowIndex the index of {@code row} among the data rows of its file
   * @throws InvalidRowException if the row is rejected
   */
  void writeMutation(Row row, long rowIndex, WireWriter output);
}
