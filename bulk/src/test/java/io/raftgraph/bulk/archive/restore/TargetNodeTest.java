package io.raftgraph.bulk.archive.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import io.raftgraph.bulk.archive.NodeCaller;
import io.raftgraph.engine.archive.proto.Increment;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.AppendRestoreLogRequest;
import io.raftgraph.protocol.v1.LogPoint;
import io.raftgraph.protocol.v1.WriteRestoreSnapshotRequest;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TargetNodeTest {
  private static final int CALL_COUNT = 16;

  @Test
  void nodeHoldsAtMostOneLargeIncrementInMemory() {
    List<AppendRestoreLogRequest.Part> parts = new ArrayList<>();
    NodeCaller recordingCaller =
        new NodeCaller() {
          @Override
          public <Q, R> R callNode(String address, MethodDescriptor<Q, R> method, Q request) {
            parts.addAll(((AppendRestoreLogRequest) request).getPartsList());
            return method.parseResponse(InputStream.nullInputStream());
          }
        };
    List<List<Increment.Range>> steps =
        LongStream.rangeClosed(1, 4)
            .mapToObj(
                index ->
                    List.of(
                        Increment.Range.newBuilder()
                            .setRecords(ByteString.copyFrom(new byte[3 << 20]))
                            .setEnd(LogPoint.newBuilder().setIndex(index))
                            .build()))
            .toList();

    new TargetNode(recordingCaller, "node", List.of(0))
        .appendLogs(List.of(0), List.of(LogPoint.getDefaultInstance()), steps);

    assertThat(parts)
        .filteredOn(part -> !part.getIsIncomplete())
        .map(AppendRestoreLogRequest.Part::getFirstIndex)
        .containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void concurrentPartsStayWithinTheLowestAdmissionLimit() throws InterruptedException {
    AtomicInteger inFlightBytes = new AtomicInteger();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    NodeCaller blockingCaller =
        new NodeCaller() {
          @Override
          public <Q, R> R callNode(String address, MethodDescriptor<Q, R> method, Q request) {
            inFlightBytes.addAndGet(((MessageLite) request).getSerializedSize());
            release.join();
            return method.parseResponse(InputStream.nullInputStream());
          }
        };
    TargetNode node = new TargetNode(blockingCaller, "node", List.of(0));
    WriteRestoreSnapshotRequest part =
        WriteRestoreSnapshotRequest.newBuilder()
            .setContent(ByteString.copyFrom(new byte[1 << 20]))
            .build();

    List<Thread> threads =
        Stream.generate(() -> Thread.ofPlatform().daemon().start(() -> node.writeSnapshot(part)))
            .limit(CALL_COUNT)
            .toList();
    while (inFlightBytes.get() == 0
        || !threads.stream().allMatch(thread -> thread.getState() == Thread.State.WAITING)) {
      Thread.onSpinWait();
    }

    assertThat(inFlightBytes.get()).isLessThanOrEqualTo(Limits.MAX_REQUEST_BYTES * 3 / 2);
    release.complete(true);
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(inFlightBytes.get()).isEqualTo(CALL_COUNT * part.getSerializedSize());
  }
}
