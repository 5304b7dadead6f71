package io.raftgraph.bulk.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raftgraph.bulk.policy.Policies;
import io.raftgraph.bulk.table.JsonLinesTable;
import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ChangeHandler;
import io.raftgraph.protocol.v1.SnapshotRow;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.zip.GZIPOutputStream;

/**
 * Writes the snapshot rows of all shards in the {@link ExportFormat}. Each batch is encoded, and
 * compressed as its own gzip member, on its shard's thread.
 */
public final class ExportWriter implements ChangeHandler {
  private final OutputStream output;
  private final boolean compresses;
  private final LongConsumer progress;
  private final Map<Integer, List<SnapshotRow>> batchesByShard = new ConcurrentHashMap<>();
  private final LongAdder vertexCount = new LongAdder();
  private final LongAdder edgeCount = new LongAdder();

  public ExportWriter(
      OutputStream output, boolean compresses, Policies policies, LongConsumer progress)
      throws IOException {
    this.output = output;
    this.compresses = compresses;
    this.progress = progress;
    writeLine(ExportFormat.encodeHeader(policies));
  }

  /**
   * A stream that does not follow takes a current snapshot, so every change is later than the
   * start.
   */
  @Override
  public void onChange(ChangeEvent event) {}

  @Override
  public void onSnapshotRow(int shard, SnapshotRow row) {
    batchesByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(row);
    (row.hasVertex() ? vertexCount : edgeCount).increment();
  }

  @Override
  public void onToken(int shard, String token) throws IOException {
    writeBatch(shard);
  }

  @Override
  public void onSnapshotEnd(int shard, String token) throws IOException {
    writeBatch(shard);
  }

  /** Completes the file, and returns the counts of its rows. */
  public ExportFormat.Counts writeTrailer() throws IOException {
    ExportFormat.Counts counts = new ExportFormat.Counts(vertexCount.sum(), edgeCount.sum());
    writeLine(JsonLinesTable.MAPPER.writeValueAsString(Map.of(ExportFormat.TRAILER_FIELD, counts)));
    return counts;
  }

  private void writeBatch(int shard) throws IOException {
    List<SnapshotRow> rows = batchesByShard.remove(shard);
    if (rows != null) {
      writeBlock(ExportFormat.encodeRows(rows));
      progress.accept(rows.size());
    }
  }

  private void writeLine(String line) throws IOException {
    writeBlock((line + "\n").getBytes(UTF_8));
  }

  private void writeBlock(byte[] lines) throws IOException {
    ByteArrayOutputStream block = new ByteArrayOutputStream();
    try (OutputStream encoder = compresses ? new GZIPOutputStream(block) : block) {
      encoder.write(lines);
    }
    synchronized (output) {
      block.writeTo(output);
    }
  }
}
