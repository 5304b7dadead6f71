package io.raftgraph.cli.bulk;

import io.raftgraph.graph.mutation.MutationValidator;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.PutEdge;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Reads rows on the calling thread, converts them in parallel, and delivers them in file order. */
final class ConversionPipeline implements AutoCloseable {
  private static final int MAX_THREAD_COUNT = 8;
  private static final int CHUNK_CHARACTERS = 64 << 10;

  private final int threadCount =
      Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
  private final ExecutorService workers = Executors.newFixedThreadPool(threadCount);

  /** Passes the rows of {@code source} from {@code firstRowIndex} on to {@code consumer}. */
  void convertRows(ImportSource source, long firstRowIndex, Consumer<ConvertedRow> consumer) {
    long rowCount =
        source
            .getFile()
            .runPass(text -> readRows(source, source.openRows(text), firstRowIndex, consumer));
    if (rowCount != source.getRowCount()) {
      throw source
          .getFile()
          .createError(
              "the file changed during the import: it had "
                  + source.getRowCount()
                  + " rows and now has "
                  + rowCount);
    }
  }

  @Override
  public void close() {
    workers.close();
  }

  private long readRows(
      ImportSource source, RowReader rows, long firstRowIndex, Consumer<ConvertedRow> consumer)
      throws IOException {
    long rowIndex = 0;
    while (rowIndex < firstRowIndex && rows.readRow() != null) {
      rowIndex++;
    }
    Deque<CompletableFuture<List<ConvertedRow>>> pendingChunks = new ArrayDeque<>();
    for (List<Row> chunk = readChunk(rows); !chunk.isEmpty(); chunk = readChunk(rows)) {
      pendingChunks.add(convertChunk(source, chunk, rowIndex));
      rowIndex += chunk.size();
      if (pendingChunks.size() > 4 * threadCount) {
        pendingChunks.remove().join().forEach(consumer);
      }
    }
    pendingChunks.forEach(chunk -> chunk.join().forEach(consumer));
    return rowIndex;
  }

  private static List<Row> readChunk(RowReader rows) throws IOException {
    List<Row> chunk = new ArrayList<>();
    for (long characterCount = 0; characterCount < CHUNK_CHARACTERS; ) {
      Row row = rows.readRow();
      if (row == null) {
        break;
      }
      chunk.add(row);
      for (String value : row.values()) {
        characterCount += value.length() + 1;
      }
    }
    return chunk;
  }

  private CompletableFuture<List<ConvertedRow>> convertChunk(
      ImportSource source, List<Row> chunk, long firstRowIndex) {
    return CompletableFuture.supplyAsync(
        () -> {
          MutationValidator validator = new MutationValidator();
          List<ConvertedRow> results = new ArrayList<>(chunk.size());
          for (Row row : chunk) {
            results.add(convertRow(source, row, firstRowIndex + results.size(), validator));
          }
          return results;
        },
        workers);
  }

  /** Applies the server's own validation, so that one invalid row cannot fail a whole request. */
  private static ConvertedRow convertRow(
      ImportSource source, Row row, long rowIndex, MutationValidator validator) {
    String reason;
    try {
      Mutation mutation = source.convertRow(row, rowIndex);
      byte[] encoded = mutation.toByteArray();
Slice vertex = validator.validate(Slice.of(encoded), 0).vertex;
      long vertexHash = ShardRouting.hashVertex(vertex.array(), vertex.offset(), vertex.length());
      PutEdge edge = mutation.getPutEdge();
      long identityHash =
          vertexHash + 31L * edge.getTarget().getKey().hashCode() + edge.getKey().hashCode();
      return new ConvertedRow.Accepted(
          source.getFile(), row.line(), encoded, vertexHash, identityHash);
    } catch (InvalidRowException e) {
      reason = e.getReason();
    } catch (RaftGraphException e) {
      reason = RejectsFile.toReason(e.getDetail());
    }
    return new ConvertedRow.Rejected(
        source.getFile().path().toString(), row.line(), reason, row.values());
  }
}
