package io.raftgraph.engine.repair;

import com.google.protobuf.MessageLite;
import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.storage.file.CorruptFileException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;

/**
 * Spreads the requests of one transfer over the peers, and repeats a request at another peer if one
 * lacks the data, sends damaged data or does not answer. Owned by one loop.
 */
final class SourceSet {
  interface BodyFactory {
    MessageLite createBody(boolean mayCompress);
  }

  /** The requests that a transfer has in flight or has not yet consumed. */
  static final int WINDOW_SIZE = 16;

  private static final long FAILURE_BACKOFF_NS = TimeUnit.SECONDS.toNanos(30);

  /**
   * Bounds the share of the time for which a silent source with a grown timeout stalls a transfer.
   */
  private static final int TIMEOUTS_PER_BACKOFF = 5;

  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

  /** While a follower serves, the leader gets at most one of this many requests. */
  private static final int REQUESTS_PER_LEADER_REQUEST = 6;

  /** The factor by which a transfer should exceed the write rate, and a fast source a slow one. */
  private static final int RATE_MARGIN = 4;

  /**
   * One piece of a file.
   *
   * @param allocator returns an array of at least the given length for the content
   * @param verifier runs in the background; returns the decoded content, or throws {@link
   *     CorruptFileException}
   */
  record Request<T>(
      MessageType type,
      int expectedBytes,
      BodyFactory body,
      IntFunction<byte[]> allocator,
      Function<ByteBuffer, T> verifier,
      Consumer<T> onContent,
      Runnable onUnavailable) {}

  private static final class Source {
    final int nodeId;
    final boolean wasLeader;
    final long writeRate;
    final SourceWindow window;

    int inFlightCount;
    long backoffUntilNs;
    long receivedBytes;

    Source(int nodeId, boolean wasLeader, long writeRate, SourceWindow window) {
      this.nodeId = nodeId;
      this.wasLeader = wasLeader;
      this.writeRate = writeRate;
      this.window = window;
    }
  }

  private final Receiver receiver;
  private final EngineLoop loop;
  private final BackgroundQueue queue;
  private final List<Source> sources = new ArrayList<>();
  private final IntFunction<SourceWindow> getWindow;
  private final Set<Integer> hostNodeIds;
  private int requestsSinceLeaderRequest;

  SourceSet(
      Receiver receiver,
      List<Manifest> manifests,
      BackgroundQueue queue,
      IntFunction<SourceWindow> getWindow) {
    this.receiver = receiver;
    this.loop = receiver.loop();
    this.queue = queue;
    this.hostNodeIds = loop.getTopology().listNodesOnHostOf(loop.getNodeId());
    this.getWindow = getWindow;
    manifests.forEach(this::addSource);
  }

  void addSource(Manifest manifest) {
    addSource(manifest.nodeId(), manifest.isLeader(), manifest.writeRate());
  }

  void addSource(int nodeId, boolean isLeader, long writeRate) {
    if (sources.stream().noneMatch(source -> source.nodeId == nodeId)) {
      sources.add(new Source(nodeId, isLeader, writeRate, getWindow.apply(nodeId)));
    }
  }

  long getReceivedBytes() {
    return sources.stream().mapToLong(source -> source.receivedBytes).sum();
  }

  List<Integer> getContributingNodes() {
    return sources.stream()
        .filter(source -> source.receivedBytes > 0)
        .map(source -> source.nodeId)
        .sorted()
        .toList();
  }

  <T> void fetch(Request<T> request) {
    queue.submitTask(loop, request.expectedBytes(), () -> send(request, new ArrayList<>(sources)));
  }

  private <T> void send(Request<T> request, List<Source> candidates) {
    if (candidates.isEmpty() || receiver.tasks().isClosed()) {
      loop.runNextCycle(request.onUnavailable());
      return;
    }
    sources.forEach(this::backOffIfDown);
    requestsSinceLeaderRequest++;
    Source source = Collections.min(candidates, Comparator.comparingInt(this::getRank));
    if (isLeader(source)) {
      requestsSinceLeaderRequest = 0;
    }
    boolean isDiverted =
        isLeader(source)
            && candidates.stream().anyMatch(other -> !isLeader(other) && isBottleneck(other));
    source.inFlightCount++;
    LongConsumer tryOtherSource =
        backoffNs -> {
          source.backoffUntilNs = loop.getNowNs() + backoffNs;
          candidates.remove(source);
          send(request, candidates);
        };
    Runnable onFailure =
        () -> {
          source.inFlightCount--;
          loop.getMeterRegistry().counter("raftgraph.repair.source.failures").increment();
          tryOtherSource.accept(
              Math.max(FAILURE_BACKOFF_NS, TIMEOUTS_PER_BACKOFF * source.window.getTimeoutNs()));
        };
    long submitTimeNs = loop.getNowNs();
    source.window.submitRequest(
        () ->
            callSource(
                request,
                source,
                reply -> {
                  source.inFlightCount--;
                  if (reply.content().limit() > 0) {
                    recordRate(source, request, loop.getNowNs() - submitTimeNs);
                  }
                  if (isDiverted) {
                    loop.getMeterRegistry()
                        .counter("raftgraph.repair.diverted.bytes")
                        .increment(reply.getSentBytes());
                  }
                  acceptReply(request, source, reply, tryOtherSource);
                },
                () -> {
                  source.inFlightCount--;
                  loop.schedule(RETRY_DELAY_NS, () -> send(request, candidates));
                },
                onFailure),
        onFailure);
  }

  private void callSource(
      Request<?> request,
      Source source,
      Consumer<ChunkReply> onReply,
      Runnable onOverloaded,
      Runnable onFailure) {
    long startNs = loop.getNowNs();
    long timeoutNs = source.window.getTimeoutNs();
    loop.getCalls()
        .callNode(
            source.nodeId,
            receiver.shard(),
            request.type(),
            startNs + timeoutNs,
            ShardCall.of(
                output -> output.writeMessage(request.body().createBody(shouldCompress(source))),
                reply -> {
                  source.window.releaseAfterReply(loop.getNowNs() - startNs);
                  onReply.accept(ChunkReply.read(reply, request.allocator()));
                },
                error -> {
                  if (loop.getNowNs() - startNs >= timeoutNs) {
                    source.window.releaseAfterTimeout(timeoutNs);
                  } else {
                    source.window.releaseSlot();
                  }
                  (error.getCode() == ErrorCode.OVERLOADED ? onOverloaded : onFailure).run();
                }));
  }

  /** A transfer advances by at most {@link #WINDOW_SIZE} requests while it waits for one. */
  private void recordRate(Source source, Request<?> request, long latencyNs) {
    double rate = 1e9 * WINDOW_SIZE * request.expectedBytes() / Math.max(1, latencyNs);
    source.window.recordRate(rate, isTooSlow(rate), latencyNs, loop.getNowNs());
  }

  private boolean isBottleneck(Source source) {
    return source.window.hasCurrentRate(loop.getNowNs())
        && isTooSlow(source.window.getBytesPerSecond());
  }

  /** Returns whether new writes may outpace {@code rate}, while a source is much faster. */
  private boolean isTooSlow(double rate) {
    return sources.stream().anyMatch(other -> rate < RATE_MARGIN * (double) other.writeRate)
        && sources.stream()
            .anyMatch(other -> other.window.getBytesPerSecond() > RATE_MARGIN * rate);
  }

  /** Handles the failure of a source without waiting for a request to it to time out. */
  private void backOffIfDown(Source source) {
    if (source.backoffUntilNs <= loop.getNowNs() && getHealth(source) == PeerHealth.State.DOWN) {
      loop.getMeterRegistry().counter("raftgraph.repair.source.failures").increment();
      source.backoffUntilNs = loop.getNowNs() + FAILURE_BACKOFF_NS;
    }
  }

  private PeerHealth.State getHealth(Source source) {
    return loop.getNode().getPeerHealth().getState(source.nodeId);
  }

  private <T> void acceptReply(
      Request<T> request, Source source, ChunkReply reply, LongConsumer tryOtherSource) {
    int plainLength = reply.content().limit();
    if (plainLength == 0) {
      // The source may get the data soon, from its own checkpoint or repair.
      tryOtherSource.accept(RETRY_DELAY_NS);
      return;
    }
    queue.chargeBytes((long) reply.getSentBytes() - request.expectedBytes());
    loop.getMeterRegistry()
        .counter("raftgraph.repair.received.bytes")
        .increment(reply.getSentBytes());
    receiver
        .tasks()
        .run(
            () -> request.verifier().apply(reply.decodeContent()),
            content -> {
              source.receivedBytes += plainLength;
              request.onContent().accept(content);
            },
            failure -> {
              if (failure instanceof CorruptFileException || receiver.tasks().isClosed()) {
                tryOtherSource.accept(FAILURE_BACKOFF_NS);
              } else {
                // The content is intact, so no other source would send anything else.
                loop.getNode().getPlatform().halt(failure);
              }
            });
  }

  private boolean shouldCompress(Source source) {
    return switch (loop.getSettings().get(RepairSettings.COMPRESSION)) {
      case NONE -> false;
      case OTHER_HOSTS -> !hostNodeIds.contains(source.nodeId);
      case ALL -> true;
    };
  }

  private boolean isLeader(Source source) {
    int leader = loop.getTopology().getLeader(receiver.shard());
    return leader == Topology.NO_NODE ? source.wasLeader : source.nodeId == leader;
  }

  /** Returns the order of preference of {@code source}; the lowest is asked. */
  private int getRank(Source source) {
    if (source.backoffUntilNs > loop.getNowNs()) {
      return Integer.MAX_VALUE;
    }
    // Ranges are applied in order, so one slow source would delay all others.
    if (getHealth(source) == PeerHealth.State.SLOW || isBottleneck(source)) {
      return Integer.MAX_VALUE - (isLeader(source) ? 1 : 2);
    }
    if (!isLeader(source)) {
      return source.inFlightCount;
    }
    return requestsSinceLeaderRequest < REQUESTS_PER_LEADER_REQUEST
        ? Integer.MAX_VALUE - 3
        : source.inFlightCount + 2;
  }
}
