package io.raftgraph.bench.repair;

import io.raftgraph.bench.cluster.RequestEncoder;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Writes what a failed node misses: payments between the data set's vertices, one request each, so
 * that log entries are as small as under live load. Their label is one that no risk check reads.
 */
final class MissedWrites {
  private static final String LABEL = "missed";
  private static final int MAX_IN_FLIGHT_COUNT = 512;

  private final RaftGraphClient client;
  private final DataSet dataSet;
  private final RequestEncoder encoder;
  private final SplittableRandom random;

  MissedWrites(BenchmarkSession session) {
    client = session.getAdminClient();
    dataSet = session.getWorkload().getDataSet();
    encoder = new RequestEncoder(dataSet.getKeys());
    random = new SplittableRandom(session.getOptions().seed());
  }

  void write(long count) throws InterruptedException {
    Semaphore permits = new Semaphore(MAX_IN_FLIGHT_COUNT);
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    WireWriter buffer = new WireWriter();
    for (long sentCount = 0; sentCount < count && failure.get() == null; sentCount++) {
      encoder.writeNewEdge(
          buffer.clear(),
          dataSet.getEdge(EdgeLabel.PAID, random.nextInt(dataSet.getEdgeCount(EdgeLabel.PAID))));
      WireReader field = new WireReader(buffer.array(), 0, buffer.size());
      field.readVarint();
      Mutation.Builder mutation = field.readMessage(Mutation.parser()).toBuilder();
      mutation
          .getPutEdgeBuilder()
          .setLabel(LABEL)
          .setKey(HexFormat.of().toHexDigits(random.nextLong()))
          .clearTimestampMs();
      permits.acquire();
      client
          .writeAsync(mutation.build())
          .whenComplete(
              (_, error) -> {
                failure.compareAndSet(null, error);
                permits.release();
              });
    }
    permits.acquire(MAX_IN_FLIGHT_COUNT);
    if (failure.get() != null) {
      throw new IllegalStateException("a write failed while the nodes were down", failure.get());
    }
  }
}
