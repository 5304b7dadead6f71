package io.raftgraph.engine.activity;

import io.raftgraph.engine.runtime.Endpoints;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.CancelReadsResponse;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ListReadsResponse;
import io.raftgraph.protocol.v1.RunningRead;
import io.raftgraph.protocol.v1.VertexId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The reads that one loop coordinates, in the order of their start. They form an intrusive list, so
 * adding and removing one needs no lookup (journal/load-visibility.md). Owned by that loop.
 */
final class RunningReads {
  private final int nodeId;
  private final String idPrefix;
  private final LongSupplier nowNs;
  private final RecentLoad load;
  private final SlowReadLog slowLog;
  private @Nullable TrackedRead oldest;
  private @Nullable TrackedRead newest;
  private long nextSequence;
  private final Map<String, TrackedStatement> statementsById = new LinkedHashMap<>();

  /**
   * Creates an empty list.
   *
   * @param idPrefix differs between all loops, also from those of earlier processes
   */
  RunningReads(
      int nodeId, String idPrefix, LongSupplier nowNs, RecentLoad load, SlowReadLog slowLog) {
    this.nodeId = nodeId;
    this.idPrefix = idPrefix;
    this.nowNs = nowNs;
    this.load = load;
    this.slowLog = slowLog;
  }

  /** Returns a handler that lists each request of {@code handler} while it runs. */
  Endpoints.EncodedHandler trackHandler(String method, Endpoints.EncodedHandler handler) {
    return (bytes, offset, length, decoder, context) -> {
      TrackedRead read = addRead(method, context);
      try {
        handler.handleRequest(bytes, offset, length, decoder, read);
      } catch (RuntimeException e) {
        read.markEnded(
            e instanceof RaftGraphException refusal
                ? refusal.getDetail().getCode()
                : ErrorCode.INTERNAL,
            0);
        throw e;
      }
    };
  }

  /** Returns the {@code limit} oldest reads. */
  ListReadsResponse listReads(int limit) {
    ListReadsResponse.Builder response = ListReadsResponse.newBuilder();
    long count = 0;
    for (TrackedRead read = oldest; read != null; read = read.newer) {
      if (count++ < limit) {
        response.addReads(describeRead(read));
      }
    }
    statementsById.values().stream()
        .limit(limit)
        .forEach(statement -> response.addReads(describeStatement(statement)));
    return Reports.mergeReads(
        List.of(response.setTotalCount(count + statementsById.size()).build()), limit);
  }

  /** Cancels those of {@code ids} that run on this loop. */
  CancelReadsResponse cancelReads(List<String> ids) {
    Set<String> ownIds =
        ids.stream().filter(id -> id.startsWith(idPrefix)).collect(Collectors.toSet());
    // Answering a client can start its next read, and so change the list.
    List<TrackedRead> reads = new ArrayList<>();
    for (TrackedRead read = oldest; read != null && !ownIds.isEmpty(); read = read.newer) {
      if (ownIds.remove(formatId(read))) {
        reads.add(read);
      }
    }
    CancelReadsResponse.Builder response = CancelReadsResponse.newBuilder();
    for (TrackedRead read : reads) {
      response.addCancelledIds(formatId(read));
      read.cancel(
          Errors.createDetail(
              ErrorCode.CANCELLED,
              "an operator cancelled the read %s after %d ms and %d examined edges; do not retry it"
                  .formatted(formatId(read), getAgeMs(read), read.edgeCount)));
    }
    for (String id : ids) {
      TrackedStatement statement = statementsById.get(id);
      if (statement != null && !response.getCancelledIdsList().contains(id)) {
        response.addCancelledIds(id);
        statement.onCancel.run();
      }
    }
    return response.build();
  }

  /** Lists a statement that began {@code ageNs} ago. Its native reads count towards the load. */
  void addStatement(TrackedStatement statement, long ageNs) {
    statement.id = idPrefix + nextSequence++;
    statement.startNs = nowNs.getAsLong() - ageNs;
    statementsById.put(statement.id, statement);
  }

  void removeStatement(TrackedStatement statement, @Nullable ErrorCode errorCode) {
    statementsById.remove(statement.id);
    if (slowLog.isSlow(nowNs.getAsLong() - statement.startNs)) {
      slowLog.logRead(() -> describeStatement(statement), errorCode, 0);
    }
  }

  private RunningRead describeStatement(TrackedStatement statement) {
    return RunningRead.newBuilder()
        .setId(statement.id)
        .setNode(nodeId)
        .setPrincipal(statement.principal)
        .setMethod("cypher")
        .setAgeMs(TimeUnit.NANOSECONDS.toMillis(nowNs.getAsLong() - statement.startNs))
        .setEdgesExamined(statement.edgeCount)
        .setStatement(statement.text)
        .build();
  }

  /** Counts the work of the running reads, so that a long one shows in the load before it ends. */
  void countProgress() {
    for (TrackedRead read = oldest; read != null; read = read.newer) {
      load.countEdges(read.getPrincipal(), read.startIds, read.edgeCount - read.countedEdgeCount);
      read.countedEdgeCount = read.edgeCount;
    }
  }

  void removeRead(TrackedRead read, @Nullable ErrorCode errorCode, int responseBytes) {
    if (read.older == null) {
      oldest = read.newer;
    } else {
      read.older.newer = read.newer;
    }
    if (read.newer == null) {
      newest = read.older;
    } else {
      read.newer.older = read.older;
    }
    // A pending timer may keep an ended read, which must not keep a chain of others.
    read.older = null;
    read.newer = null;
    load.countRead(
        read.getPrincipal(), read.startIds, read.edgeCount - read.countedEdgeCount, responseBytes);
    if (slowLog.isSlow(nowNs.getAsLong() - read.startNs)) {
      slowLog.logRead(() -> describeRead(read), errorCode, responseBytes);
    }
  }

  private TrackedRead addRead(String method, RequestContext context) {
    TrackedRead read = new TrackedRead(this, context, method, nextSequence++, nowNs.getAsLong());
    read.older = newest;
    if (newest == null) {
      oldest = read;
    } else {
      newest.newer = read;
    }
    newest = read;
    return read;
  }

  private RunningRead describeRead(TrackedRead read) {
    RunningRead.Builder description =
        RunningRead.newBuilder()
            .setId(formatId(read))
            .setNode(nodeId)
            .setPrincipal(read.getPrincipal())
            .setMethod(read.method)
            .setAgeMs(getAgeMs(read))
            .setEdgesExamined(read.edgeCount);
    if (!read.startIds.isEmpty()) {
      description.setStart(read.startIds.getFirst().parseMessage(VertexId.parser()));
    }
    return description.build();
  }

  private String formatId(TrackedRead read) {
    return idPrefix + read.sequence;
  }

  private long getAgeMs(TrackedRead read) {
    return TimeUnit.NANOSECONDS.toMillis(nowNs.getAsLong() - read.startNs);
  }
}
