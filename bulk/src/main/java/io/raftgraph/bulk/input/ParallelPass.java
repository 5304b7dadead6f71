package io.raftgraph.bulk.input;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * One pass over the rows of a file. The calling thread reads bytes and receives the results in file
 * order; other threads decode, parse and map the rows.
 */
public final class ParallelPass<T> {
  private static final int THREAD_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());
  private static final int MAX_PENDING_BYTES = 4 * THREAD_COUNT * ChunkReader.CHUNK_BYTES;

  /** Computes a result from consecutive rows. Thread-safe. */
  @FunctionalInterface
  public interface RowMapper<T> {
    /** {@code firstRowIndex} is the index of the first of {@code rows} among the file's rows. */
    T mapRows(List<Row> rows, long firstRowIndex);
  }

  private record PendingChunk<T>(CompletableFuture<T> result, int byteCount) {}

  private final RowFormat format;
  private final RowMapper<T> mapper;
  private final Consumer<T> consumer;
  private final Deque<PendingChunk<T>> pendingChunks = new ArrayDeque<>();
  private long pendingBytes;

  private ParallelPass(RowFormat format, RowMapper<T> mapper, Consumer<T> consumer) {
    this.format = format;
    this.mapper = mapper;
    this.consumer = consumer;
  }

  /** Passes the results of {@code mapper} to {@code consumer}, and returns the number of rows. */
  public static <T> long mapFile(RowFormat format, RowMapper<T> mapper, Consumer<T> consumer) {
    try (ExecutorService workers = Executors.newFixedThreadPool(THREAD_COUNT)) {
      return format
          .file()
          .runBytePass(
              content ->
                  new ParallelPass<>(format, mapper, consumer)
                      .mapChunks(format.openChunks(content), workers));
    }
  }

  private long mapChunks(ChunkReader chunks, ExecutorService workers) throws IOException {
    CompletableFuture<Long> rowCount = CompletableFuture.completedFuture(0L);
    while (true) {
      ChunkReader.EncodedChunk chunk = chunks.readChunk();
      if (chunk == null) {
        break;
      }
      CompletableFuture<List<Row>> rows = new CompletableFuture<>();
      pendingChunks.add(
          new PendingChunk<>(
              rows.thenCombineAsync(rowCount, mapper::mapRows, workers), chunk.bytes().length));
      rowCount = rows.thenCombine(rowCount, (parsed, firstIndex) -> firstIndex + parsed.size());
      rows.completeAsync(
          () ->
              format.parseRows(
                  new TextChunk(format.file().decodeText(chunk.bytes()), chunk.firstLine())),
          workers);
      pendingBytes += chunk.bytes().length;
      deliverResults(MAX_PENDING_BYTES);
    }
    deliverResults(0);
    return rowCount.join();
  }

  private void deliverResults(int maxPendingBytes) {
    while (pendingBytes > maxPendingBytes) {
      PendingChunk<T> oldest = pendingChunks.remove();
      pendingBytes -= oldest.byteCount;
      try {
        consumer.accept(oldest.result.join());
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    }
  }
}
