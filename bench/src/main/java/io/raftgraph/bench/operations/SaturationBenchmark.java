package io.raftgraph.bench.operations;

import com.google.common.base.Throwables;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Message;
import io.grpc.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.raftgraph.bench.cluster.NodeCounters;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.UnaryCalls;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.MultiReadRequest;
import io.raftgraph.protocol.v1.MultiReadResponse;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.ReadResult;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.server.api.ApiMethod;
import io.raftgraph.server.api.ApiMethods;
import io.raftgraph.server.api.MessageMethods;
import io.raftgraph.server.json.ProtoJson;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the servers' CPU time per payment with a fixed number of payments in flight. The Java
 * client routes each request; each gRPC or HTTP caller uses one node, as behind a load balancer.
 */
public final class SaturationBenchmark implements AutoCloseable {
  /** A failed payment counts only in {@code failureCount}. */
  public record Result(
      String operation,
      ClientInterfaces.Kind client,
      double paymentsPerSecond,
      double serverCpuUs,
      double serverCores,
      long responseBytes,
      long failureCount) {}

  private interface Sender {
    /** Returns the size of the response, or fails if the request or one of its reads does. */
    CompletableFuture<Integer> sendRequest(Message request);
  }

  private static final Logger LOG = LoggerFactory.getLogger(SaturationBenchmark.class);
  private static final long TIMEOUT_MS = 10_000;

  private final BenchmarkSession session;
  private final int concurrency;
  private final EventLoopGroup httpThreads;
  private final AtomicInteger nextPayment = new AtomicInteger();
  private final Map<Descriptor, ApiMethod> methodsByRequestType = new ConcurrentHashMap<>();
  private final Set<String> loggedFailures = ConcurrentHashMap.newKeySet();
  private final LongAdder paymentCount = new LongAdder();
  private final LongAdder failureCount = new LongAdder();
  private final LongAdder responseBytes = new LongAdder();
  private volatile boolean isRunning;

  public SaturationBenchmark(BenchmarkSession session, int concurrency) {
    this.session = session;
    this.concurrency = concurrency;
    httpThreads =
        new MultiThreadIoEventLoopGroup(
            session.getRequestClients().size(), NioIoHandler.newFactory());
  }

  /** Sends payments for {@code duration}, after a warm-up of half that time. */
  public Result measureOperation(
      ClientInterfaces.Kind kind,
      String name,
      IntFunction<List<Message>> operation,
      Duration duration)
      throws IOException, InterruptedException {
    List<Sender> senders =
        IntStream.range(0, concurrency).mapToObj(index -> createSender(kind, index)).toList();
    CountDownLatch runningCallers = new CountDownLatch(concurrency);
    isRunning = true;
    senders.forEach(sender -> sendPayments(sender, operation, runningCallers));
    Thread.sleep(duration.dividedBy(2));
    NodeCounters counters = new NodeCounters();
    counters.addSample(session.getAdminClient().getStatus());
    Stream.of(paymentCount, failureCount, responseBytes).forEach(LongAdder::reset);
    long startNs = System.nanoTime();
    // More than concurrency payments include one that ran entirely inside the interval.
    do {
      Thread.sleep(duration);
    } while (paymentCount.sum() + failureCount.sum() <= concurrency);
    counters.addSample(session.getAdminClient().getStatus());
    long elapsedNs = System.nanoTime() - startNs;
    long count = paymentCount.sum();
    isRunning = false;
    if (count == 0) {
      throw new IOException(
          "no payment succeeded through " + kind + "; " + failureCount + " failed");
    }
    double cpuNs = counters.getTotals().getOrDefault(NodeCounters.CPU_TIME_NS, Double.NaN);
    Result result =
        new Result(
            name,
            kind,
            count * 1e9 / elapsedNs,
            cpuNs / 1e3 / count,
            cpuNs / elapsedNs,
            responseBytes.sum() / count,
            failureCount.sum());
    runningCallers.await();
    return result;
  }

  @Override
  public void close() {
    httpThreads.shutdownGracefully(0, TIMEOUT_MS, TimeUnit.MILLISECONDS);
  }

  private void sendPayments(
      Sender sender, IntFunction<List<Message>> operation, CountDownLatch runningCallers) {
    if (!isRunning) {
      runningCallers.countDown();
      return;
    }
    CompletableFuture<Void> payment = CompletableFuture.allOf();
    for (Message request : operation.apply(nextPayment.getAndIncrement())) {
      payment =
          payment.thenCompose(_ -> sender.sendRequest(request)).thenAccept(responseBytes::add);
    }
    payment.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            logFailure(failure);
          }
          (failure == null ? paymentCount : failureCount).increment();
          // A failure can be immediate, and repeated ones would overflow the stack.
          Executor executor = failure == null ? Runnable::run : httpThreads;
          executor.execute(() -> sendPayments(sender, operation, runningCallers));
        });
  }

  /** Logs each kind of failure once. */
  private void logFailure(Throwable failure) {
    String message = Throwables.getRootCause(failure).toString();
    // The body of a MultiRead response also has the results of the other reads.
    String error = message.substring(Math.max(0, message.indexOf("{\"error\":"))).split("}", 2)[0];
    if (loggedFailures.add(error.replaceAll("\\d+", ""))) {
      LOG.warn("A payment failed: {}", error);
    }
  }

  private Sender createSender(ClientInterfaces.Kind kind, int callerIndex) {
    List<RaftGraphClient> clients = session.getRequestClients();
    RaftGraphClient client = clients.get(callerIndex % clients.size());
    List<NodeInfo> nodes = client.getTopology().getNodes();
    NodeInfo node = nodes.get(callerIndex / clients.size() % nodes.size());
    return switch (kind) {
      case JAVA ->
          request -> sendAsync(client, request).thenApply(SaturationBenchmark::checkResponse);
      case GRPC -> {
        Channel channel = client.getChannel(node.getId());
        yield request ->
            UnaryCalls.sendCall(
                    channel,
                    MessageMethods.createDescriptor(findMethod(request)),
                    request,
                    TIMEOUT_MS)
                .thenApply(SaturationBenchmark::checkResponse);
      }
      case HTTP -> {
        HttpLoadConnection connection = new HttpLoadConnection(httpThreads, node.getHttpAddress());
        yield request ->
            connection.sendPost("/v1/" + findMethod(request).name(), ProtoJson.toBytes(request));
      }
      case CLI -> throw new IllegalArgumentException("the CLI cannot saturate a cluster");
    };
  }

  static CompletableFuture<? extends Message> sendAsync(RaftGraphClient client, Message request) {
    return switch (request) {
      case WriteRequest write -> client.writeAsync(write);
      case TraverseRequest traversal -> client.traverseAsync(traversal);
      case FindPathsRequest search -> client.findPathsAsync(search);
      case GetRequest get -> client.getAsync(get);
      case SubgraphRequest subgraph -> client.getSubgraphAsync(subgraph);
      default -> client.multiReadAsync((MultiReadRequest) request);
    };
  }

  private ApiMethod findMethod(Message request) {
    return methodsByRequestType.computeIfAbsent(
        request.getDescriptorForType(), ApiMethods::getByRequestType);
  }

  /** Returns the size of {@code response}. */
  private static int checkResponse(Message response) {
    if (response instanceof MultiReadResponse multiRead) {
      for (ReadResult result : multiRead.getResultsList()) {
        if (result.hasError()) {
          throw new RaftGraphException(result.getError());
        }
      }
    }
    return response.getSerializedSize();
  }

  public static String formatResults(List<Result> results) {
    StringBuilder table =
        new StringBuilder("check            client  payments/s  CPU us  cores  response B  failed");
    for (Result result : results) {
      table.append(
          "%n%-16s %-6s %11.0f %7.1f %6.2f %11d %7d"
              .formatted(
                  result.operation(),
                  result.client(),
                  result.paymentsPerSecond(),
                  result.serverCpuUs(),
                  result.serverCores(),
                  result.responseBytes(),
                  result.failureCount()));
    }
    return table.toString();
  }
}
