package io.raftgraph.engine.lifecycle;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.shard.SystemValueCalls;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.mutation.FieldChecks;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.RecordImportBatchRequest;
import io.raftgraph.protocol.v1.RecordImportBatchResponse;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves one {@link RecordImportBatchRequest}. The metadata group stores one record per edge label.
 *
 * <p>All accepted requests without a batch name have the same fingerprint, because only the
 * compare-and-set that creates the record stores one. A label that has edges but no record, as
 * after an upgrade or a restore, accepts no such request, so a lost record only causes refusals.
 */
public final class ImportBatches {
  private static final String DEFAULT_BATCH = "default";
  private static final int SECRET_FEATURE_LEVEL = 2;
  private static final int MAX_NAME_COUNT = 10;
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private final EngineLoop loop;
  private final RecordImportBatchRequest request;
  private final RequestContext context;
  private final String key;

  /** {@code fingerprint} is 0 if the label's first request had a batch name. */
  record LabelRecord(long fingerprint, List<String> names) {
    static LabelRecord decode(byte[] bytes) {
      WireReader input = new WireReader(bytes);
      long fingerprint = input.readLong();
      List<String> names = new ArrayList<>();
      for (int count = input.readVarint32(); count > 0; count--) {
        names.add(input.readString());
      }
      return new LabelRecord(fingerprint, names);
    }

    byte[] encode() {
      WireWriter output = new WireWriter().writeLong(fingerprint).writeVarint(names.size());
      names.forEach(output::writeString);
      return output.toByteArray();
    }

    LabelRecord addName(String name) {
      List<String> newNames =
          new ArrayList<>(
              names.subList(Math.max(0, names.size() + 1 - MAX_NAME_COUNT), names.size()));
      newNames.add(name);
      return new LabelRecord(fingerprint, newNames);
    }
  }

  private ImportBatches(EngineLoop loop, RecordImportBatchRequest request, RequestContext context) {
    this.loop = loop;
    this.request = request;
    this.context = context;
    key = SystemKeys.IMPORT_BATCHES_PREFIX + request.getLabel();
  }

  public static void install(EngineLoop loop) {
    loop.getEndpoints()
        .register(
            RecordImportBatchRequest.class,
            (request, context) -> {
              checkRequest(request);
              if (!request.getUsesSecret()
                  && loop.getTopology().getFeatureLevel() >= SECRET_FEATURE_LEVEL) {
                throw FieldChecks.createInvalidError(
                    "uses_secret",
                    "must be true since admin finalize; repeat the import with the cluster's release of raftgraph");
              }
              new ImportBatches(loop, request, context).readRecord();
            });
  }

  private static void checkRequest(RecordImportBatchRequest request) {
    FieldChecks.checkRequiredText("label", Slice.of(request.getLabel()), Limits.MAX_LABEL_BYTES);
    if (!request.getBatch().isEmpty()) {
      FieldChecks.checkRequiredText("batch", Slice.of(request.getBatch()), Limits.MAX_LABEL_BYTES);
    } else if (request.getFingerprint() == 0) {
      throw FieldChecks.createInvalidError("fingerprint", "must not be 0 without batch");
    }
  }

  private void readRecord() {
    SystemValueCalls.list(
        loop,
        loop.getTopology().getMetadataShard(),
        key,
        loop.getNowNs() + TIMEOUT_NS,
        values -> evaluateRequest(values.get(key)),
        context::fail);
  }

  private void evaluateRequest(@Nullable SystemValue stored) {
    LabelRecord record =
        stored == null ? new LabelRecord(0, List.of()) : LabelRecord.decode(stored.bytes());
    if (record.names.contains(request.getBatch())) {
      sendResponse(true, record);
    } else if (!request.getBatch().isEmpty()) {
      storeRecord(stored == null ? 0 : stored.version(), record.addName(request.getBatch()));
    } else if (stored != null) {
      sendResponse(record.fingerprint == request.getFingerprint(), record);
    } else if (request.getLabelHasEdges()) {
      sendResponse(false, record);
    } else {
      storeRecord(0, new LabelRecord(request.getFingerprint(), List.of(DEFAULT_BATCH)));
    }
  }

  /** Evaluates the request again if another one has changed the record. */
  private void storeRecord(long expectedVersion, LabelRecord record) {
    SystemValueCalls.compareAndSet(
        loop,
        loop.getTopology().getMetadataShard(),
        key,
        expectedVersion,
        record.encode(),
        loop.getNowNs() + TIMEOUT_NS,
        () -> sendResponse(true, record),
        error -> {
          if (error.getCode() == ErrorCode.CONDITION_FAILED && !context.isCancelled()) {
            readRecord();
          } else {
            context.fail(error);
          }
        });
  }

  private void sendResponse(boolean isAccepted, LabelRecord record) {
    context.respond(
        RecordImportBatchResponse.newBuilder()
            .setAccepted(isAccepted)
            .addAllBatches(record.names)
            .build());
  }
}
