package io.raftgraph.comparisons.etcd;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import io.raftgraph.bench.cluster.CpuPlan;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.comparisons.etcd.api.EtcdApi;
import io.raftgraph.comparisons.etcd.api.MaintenanceGrpc;
import io.raftgraph.comparisons.etcd.api.WatchGrpc;
import io.raftgraph.comparisons.harness.CallbackObserver;
import io.raftgraph.comparisons.harness.ComparisonOptions;
import io.raftgraph.comparisons.harness.GrpcThreads;
import io.raftgraph.comparisons.harness.PeerProcesses;
import io.raftgraph.comparisons.harness.VertexStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Three etcd members. A key's first byte selects the consumer of each set that watches it. */
final class EtcdStore implements VertexStore.Watchable {
  private static final int PEER_PORT_OFFSET = 10;

  private final PeerProcesses processes = new PeerProcesses();
  private final Map<Integer, Process> members = new HashMap<>();
  private final List<MaintenanceGrpc.MaintenanceBlockingStub> statusStubs = new ArrayList<>();
  private final List<EtcdWriter> writers = new ArrayList<>();
  private final GrpcThreads threads;
  private final CpuPlan cpuPlan;
  private final Path program;
  private final Duration electionTimeout;

  EtcdStore(
      ComparisonOptions options, CpuPlan cpuPlan, Keys keys, Path program, Duration electionTimeout)
      throws IOException, InterruptedException {
    this.cpuPlan = cpuPlan;
    this.program = program;
    this.electionTimeout = electionTimeout;
    threads = new GrpcThreads(options.threadCount);
    for (int i = 0; i < options.threadCount; i++) {
      EventLoop loop = threads.getNextLoop();
      writers.add(
          new EtcdWriter(loop, keys, node -> threads.createChannel(loop, processes.getPort(node))));
    }
    for (int node = 0; node < ComparisonOptions.NODE_COUNT; node++) {
      startMember(node);
      statusStubs.add(
          MaintenanceGrpc.newBlockingStub(
              threads.createChannel(threads.getNextLoop(), processes.getPort(node))));
    }
    routeWritesToLeader();
  }

  @Override
  public List<? extends Writer> getWriters() {
    return writers;
  }

  @Override
  public Closeable startConsumers(IntConsumer listener) {
    GrpcThreads consumerThreads = new GrpcThreads(writers.size());
    for (int consumer = 0; consumer < CONSUMER_SET_COUNT * CONSUMERS_PER_SET; consumer++) {
      int prefix = consumer / CONSUMER_SET_COUNT;
      CompletableFuture<Boolean> created = new CompletableFuture<>();
      Consumer<EtcdApi.WatchResponse> handler =
          response -> {
            created.complete(true);
            response
                .getEventsList()
                .forEach(
                    event ->
                        listener.accept(Integer.parseInt(event.getKv().getValue().toStringUtf8())));
          };
      WatchGrpc.newStub(
              consumerThreads.createChannel(
                  consumerThreads.getNextLoop(),
                  processes.getPort(consumer % ComparisonOptions.NODE_COUNT)))
          .watch(new CallbackObserver<>(handler, created::completeExceptionally))
          .onNext(
              EtcdApi.WatchRequest.newBuilder()
                  .setCreateRequest(
                      EtcdApi.WatchRequest.Create.newBuilder()
                          .setKey(createKey(prefix, ""))
                          .setRangeEnd(createKey(prefix + 1, "")))
                  .build());
      created.join();
    }
    return consumerThreads;
  }

  @Override
  public int findLeader() throws IOException, InterruptedException {
    return processes.retryUntilReady(
        () -> {
          threads.reconnectChannels();
          // Asks all members, so that this also waits for one that is starting.
          return IntStream.range(0, ComparisonOptions.NODE_COUNT)
              .filter(this::isLeader)
              .max()
              .orElseThrow();
        });
  }

  @Override
  public void killNode(int node) throws InterruptedException {
    writers.forEach(EtcdWriter::shortenAttempts);
    requireNonNull(members.get(node)).destroyForcibly().waitFor();
  }

  @Override
  public void restartNode(int node) throws IOException, InterruptedException {
    startMember(node);
    routeWritesToLeader();
  }

  @Override
  public void close() {
    threads.close();
    processes.close();
  }

  static ByteString createKey(int prefix, String suffix) {
    return ByteString.copyFromUtf8((char) ('A' + prefix) + suffix);
  }

  private void routeWritesToLeader() throws IOException, InterruptedException {
    int leader = findLeader();
    writers.forEach(writer -> writer.setLeader(leader));
  }

  private boolean isLeader(int node) {
    EtcdApi.MemberStatus status =
        statusStubs
            .get(node)
            .withDeadlineAfter(1, TimeUnit.SECONDS)
            .status(EtcdApi.Empty.getDefaultInstance());
    return status.getLeader() == status.getHeader().getMemberId();
  }

  private void startMember(int node) throws IOException {
    String initialCluster =
        IntStream.range(0, ComparisonOptions.NODE_COUNT)
            .mapToObj(member -> "member" + member + "=" + getUrl(PEER_PORT_OFFSET + member))
            .collect(Collectors.joining(","));
    List<String> command =
        List.of(
            program.toString(),
            "--name=member" + node,
            "--data-dir=" + processes.getDirectory().resolve("member" + node),
            "--listen-client-urls=" + getUrl(node),
            "--advertise-client-urls=" + getUrl(node),
            "--listen-peer-urls=" + getUrl(PEER_PORT_OFFSET + node),
            "--initial-advertise-peer-urls=" + getUrl(PEER_PORT_OFFSET + node),
            "--initial-cluster=" + initialCluster,
            "--heartbeat-interval=" + electionTimeout.toMillis() / 10,
            "--election-timeout=" + electionTimeout.toMillis(),
            "--pre-vote=true",
            "--logger=zap",
            "--log-level=error");
    members.put(node, processes.startNode(cpuPlan, node, command));
  }

  private String getUrl(int portIndex) {
    return "http://127.0.0.1:" + processes.getPort(portIndex);
  }
}
