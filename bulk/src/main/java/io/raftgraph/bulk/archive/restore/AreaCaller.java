package io.raftgraph.bulk.archive.restore;

import io.grpc.MethodDescriptor;
import io.raftgraph.bulk.archive.NodeCaller;
import io.raftgraph.engine.archive.RestoreArea;
import io.raftgraph.protocol.v1.AppendRestoreLogRequest;
import io.raftgraph.protocol.v1.BeginRestoreRequest;
import io.raftgraph.protocol.v1.DescribeRestoreRequest;
import io.raftgraph.protocol.v1.FinishRestoreRequest;
import io.raftgraph.protocol.v1.WriteRestoreSnapshotRequest;
import java.util.function.Function;

/** Passes the calls of a {@link Restorer} to the areas of this process, by address. */
public record AreaCaller(Function<String, RestoreArea> getArea) implements NodeCaller {
  @Override
  @SuppressWarnings("unchecked") // Each request type has one response type.
  public <Q, R> R callNode(String address, MethodDescriptor<Q, R> method, Q request) {
    RestoreArea area = getArea.apply(address);
    return (R)
        switch (request) {
          case DescribeRestoreRequest _ -> area.describeFiles();
          case BeginRestoreRequest begin -> area.beginSession(begin);
          case WriteRestoreSnapshotRequest part -> area.writeSnapshot(part);
          case AppendRestoreLogRequest parts -> area.appendLog(parts);
          case FinishRestoreRequest finish -> area.finishFiles(finish);
          default ->
              throw new IllegalArgumentException(
                  method.getFullMethodName() + " is no restore call");
        };
  }
}
