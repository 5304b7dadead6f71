package io.raftgraph.bulk.conversion;

import io.raftgraph.bulk.input.InvalidRowException;
import io.raftgraph.bulk.input.ParallelPass;
import io.raftgraph.bulk.input.Row;
import io.raftgraph.graph.mutation.MutationValidator;
import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Converts rows in parallel, and delivers them in file order. */
public final class ConversionPipeline {
  /**
   * An export may hold any stored timestamp. {@code TimestampParser} checks those of other files.
   */
  public static final WriteRequest REQUEST_OPTIONS =
      WriteRequest.newBuilder().setAllowLargeTimestamps(true).setAllowSmallTimestamps(true).build();

  private static final ThreadLocal<MutationValidator> VALIDATORS =
      ThreadLocal.withInitial(ConversionPipeline::createValidator);

  private ConversionPipeline() {}

  /**
   * Passes the rows of {@code source} from {@code firstRowIndex} on to {@code consumer}.
   *
   * @param check may reject a valid mutation with an {@link InvalidRowException}
   */
  public static void convertRows(
      ImportSource source,
      long firstRowIndex,
      Consumer<MutationView> check,
      Consumer<List<ConvertedRow>> consumer) {
    long rowCount =
        ParallelPass.mapFile(
            source.getFormat(),
            (rows, chunkRowIndex) -> {
              WireWriter buffer = new WireWriter();
              List<ConvertedRow> results = new ArrayList<>(rows.size());
              for (int index = Math.clamp(firstRowIndex - chunkRowIndex, 0, rows.size());
                  index < rows.size();
                  index++) {
                results.add(
                    convertRow(
                        source, rows.get(index), chunkRowIndex + index, check, buffer.clear()));
              }
              return results;
            },
            consumer);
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

  private static MutationValidator createValidator() {
    MutationValidator validator = new MutationValidator();
    validator.setAllowsLargeTimestamps(REQUEST_OPTIONS.getAllowLargeTimestamps());
    validator.setAllowsSmallTimestamps(REQUEST_OPTIONS.getAllowSmallTimestamps());
    return validator;
  }

  /** Applies the server's own validation, so that one invalid row cannot fail a whole request. */
  static ConvertedRow convertRow(
      ImportSource source,
      Row row,
      long rowIndex,
      Consumer<MutationView> check,
      WireWriter buffer) {
    String reason;
    try {
      source.writeMutation(row, rowIndex, buffer);
      byte[] encoded = buffer.toByteArray();
      MutationView mutation = VALIDATORS.get().validate(Slice.of(encoded), 0);
      check.accept(mutation);
      Slice vertex = mutation.vertex;
      long vertexHash = ShardRouting.hashVertex(vertex.array(), vertex.offset(), vertex.length());
      long identityHash =
          mutation.isEdge()
              ? vertexHash + 31 * (mutation.target.hash64() + 31 * mutation.key.hash64())
              : vertexHash;
      return new ConvertedRow.Accepted(
          source.getFile(), row.line(), encoded, vertexHash, identityHash);
    } catch (InvalidRowException e) {
      reason = e.getReason();
    } catch (RaftGraphException e) {
      reason = toReason(e.getDetail());
    }
    return new ConvertedRow.Rejected(
        source.getFile().path().toString(), row.line(), reason, row.values());
  }

  /** Returns the message of an error about a single mutation, without its index. */
  public static String toReason(ErrorDetail error) {
    return error.getMessage().replace("mutations[0]: ", "");
  }
}
