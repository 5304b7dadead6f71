package io.raftgraph.bulk.write;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.conversion.ConvertedRow;
import io.raftgraph.bulk.table.JsonLinesTable;
import io.raftgraph.storage.file.PrivateFiles;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** Reports rejected rows: the first few on the terminal, and all in a JSON Lines file. */
public final class RejectsFile implements Closeable {
  private static final int MAX_PRINTED_COUNT = 20;

  private final Path path;
  private final ImportTotals totals;
  private final PrintWriter errorOutput;
  private long sizeBytes;
  private int printedCount;
  private @Nullable FileChannel channel;
  private OutputStream output = OutputStream.nullOutputStream();

  /**
   * Creates the file only when the first row is rejected.
   *
   * @param sizeBytes the length of the existing content to keep
   */
  public RejectsFile(Path path, long sizeBytes, ImportTotals totals, PrintWriter errorOutput) {
    this.path = path;
    this.sizeBytes = sizeBytes;
    this.totals = totals;
    this.errorOutput = errorOutput;
  }

  public void addRow(ConvertedRow.Rejected row) {
    totals.rejectedCount++;
    if (printedCount < MAX_PRINTED_COUNT) {
      printedCount++;
      errorOutput.println(row.file() + ":" + row.line() + ": " + row.reason());
    }
    try {
      if (channel == null) {
        channel =
            PrivateFiles.openFile(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND)
                .truncate(sizeBytes);
        PrivateFiles.restrictAccess(path);
        output = new BufferedOutputStream(Channels.newOutputStream(channel));
      }
      output.write(JsonLinesTable.MAPPER.writeValueAsBytes(row));
      output.write('\n');
    } catch (IOException e) {
      throw createWriteError(e);
    }
  }

  /** Makes all rejected rows durable, and returns the size of the file. */
  public long syncContent() {
    try {
      if (channel != null) {
        output.flush();
        if (channel.size() != sizeBytes) {
          channel.force(false);
          sizeBytes = channel.size();
        }
      }
      return sizeBytes;
    } catch (IOException e) {
      throw createWriteError(e);
    }
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  private BulkException createWriteError(IOException cause) {
    return new BulkException(
        "cannot write " + path + "; choose another file with --rejects: " + cause);
  }
}
