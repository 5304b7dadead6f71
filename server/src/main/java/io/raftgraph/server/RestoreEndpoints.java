package io.raftgraph.server;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import io.raftgraph.engine.archive.RestoreArea;
import io.raftgraph.engine.runtime.Endpoints;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.AppendRestoreLogRequest;
import io.raftgraph.protocol.v1.BeginRestoreRequest;
import io.raftgraph.protocol.v1.DescribeRestoreRequest;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.FinishRestoreRequest;
import io.raftgraph.protocol.v1.WriteRestoreSnapshotRequest;
import io.raftgraph.server.loop.ServerLoop;
import io.raftgraph.storage.file.StorageFullException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the restore calls of {@code NodeService} on background threads. */
final class RestoreEndpoints {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreEndpoints.class);

  private final RestoreArea area;
  private final Platform platform;
  private final Runnable requireEmptyNode;

  RestoreEndpoints(RestoreArea area, Platform platform, Runnable requireEmptyNode) {
    this.area = area;
    this.platform = platform;
    this.requireEmptyNode = requireEmptyNode;
  }

  void install(Endpoints endpoints) {
    register(endpoints, DescribeRestoreRequest.class, _ -> area.describeFiles());
    register(endpoints, BeginRestoreRequest.class, area::beginSession);
    register(endpoints, WriteRestoreSnapshotRequest.class, area::writeSnapshot);
    register(endpoints, AppendRestoreLogRequest.class, area::appendLog);
    register(endpoints, FinishRestoreRequest.class, area::finishFiles);
  }

  private <T extends MessageLite> void register(
      Endpoints endpoints, Class<T> requestType, Function<T, MessageLite> handler) {
    endpoints.register(
        requestType,
        (request, context) -> {
          requireEmptyNode.run();
          var _ =
              CompletableFuture.supplyAsync(
                      () -> handler.apply(request),
                      task -> platform.runInBackground(Platform.Pool.BULK, task))
                  .whenCompleteAsync(
                      (response, failure) -> {
                        if (failure == null) {
                          context.respond(response);
                        } else {
                          context.fail(describeFailure(requireNonNull(failure.getCause())));
                        }
                      },
                      ServerLoop.getCurrent().getIoLoop());
        });
  }

  private static ErrorDetail describeFailure(Throwable failure) {
    if (failure instanceof RaftGraphException refusal) {
      return refusal.getDetail();
    }
    LOG.warn("A step of a restore failed", failure);
    return Errors.createDetail(
        failure instanceof StorageFullException
            ? ErrorCode.STORAGE_FULL
            : ErrorCode.CONDITION_FAILED,
        "the node cannot stage the files: " + failure.getMessage());
  }
}
