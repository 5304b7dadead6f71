package io.raftgraph.cli.bulk;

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
 * One pass over the rows of a file. The calling thread reads text and receives the results in file
 * order; other threads parse and map the rows.
 */
final class ParallelPass<T> {
  private static final int THREAD_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());
  private static final int MAX_PENDING_CHARACTERS = 4 * THREAD_COUNT * ChunkReader.CHUNK_CHARACTERS;

  /** Computes a result from consecutive rows. Thread-safe. */
  @FunctionalInterface
  interface RowMapper<T> {
    /** {@code firstRowIndex} is the index of the first of {@code rows} among the file's rows. */
    T mapRows(List<Row> rows, long firstRowIndex);
  }

  private record PendingChunk<T>(CompletableFuture<T> result, int characterCount) {}

  private final RowFormat format;
  private final RowMapper<T> mapper;
  private final Consumer<T> consumer;
  private final Deque<PendingChunk<T>> pendingChunks = new ArrayDeque<>();
  private long pendingCharacters;

  private ParallelPass(RowFormat format, RowMapper<T> mapper, Consumer<T> consumer) {
    this.format = format;
    this.mapper = mapper;
    this.consumer = consumer;
  }

  /** Passes the results of {@code mapper} to {@code consumer}, and returns the number of rows. */
  static <T> long mapFile(RowFormat format, RowMapper<T> mapper, Consumer<T> consumer) {
    try (ExecutorService workers = Executors.newFixedThreadPool(THREAD_COUNT)) {
      return format
          .file()
          .runPass(
              text ->
                  new ParallelPass<>(format, mapper, consumer)
                      .mapChunks(format.openChunks(text), workers));
    }
  }

  private long mapChunks(ChunkReader chunks, ExecutorService workers) throws IOException {
    CompletableFuture<Long> rowCount = CompletableFuture.completedFuture(0L);
    while (true) {
      TextChunk chunk = chunks.readChunk();
      if (chunk == null) {
        break;
      }
      CompletableFuture<List<Row>> rows = new CompletableFuture<>();
      pendingChunks.add(
          new PendingChunk<>(
              rows.thenCombineAsync(rowCount, mapper::mapRows, workers), chunk.text().length()));
      rowCount = rows.thenCombine(rowCount, (parsed, firstIndex) -> firstIndex + parsed.size());
      rows.completeAsync(() -> format.parseRows(chunk), workers);
      pendingCharacters += chunk.text().length();
      deliverResults(MAX_PENDING_CHARACTERS);
    }
    deliverResults(0);
    return rowCount.join();
  }

  private void deliverResults(int maxPendingCharacters) {
    while (pendingCharacters > maxPendingCharacters) {
      PendingChunk<T> oldest = pendingChunks.remove();
      pendingCharacters -= oldest.characterCount;
      try {
        consumer.accept(oldest.result.join());
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    }
  }
}
