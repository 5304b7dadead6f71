package io.raftgraph.server;

import com.google.protobuf.MessageLite;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.server.loop.ThreadScheduling;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs writes and traversals through a {@link ScratchCluster} while the node starts, so that the
 * JVM loads and compiles the code of a leader and a coordinator before clients wait for it.
 */
final class EngineWarmUp implements RequestContext {
  private static final Logger LOG = LoggerFactory.getLogger(EngineWarmUp.class);
  private static final int MAX_REQUEST_COUNT = 30_000;
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(6);
  private static final int CONCURRENCY = 48;

  private final SplittableRandom random = new SplittableRandom(1);
  private int sentCount;
  private int successCount;
  private int failureCount;

  static Thread start() {
    long deadlineNs = System.nanoTime() + TIMEOUT_NS;
    BooleanSupplier isFinished = () -> System.nanoTime() - deadlineNs > 0;
    return ThreadScheduling.createLowPriorityBuilder()
        .name("engine-warm-up")
        .uncaughtExceptionHandler((_, failure) -> LOG.warn("the warm-up failed", failure))
        .start(
            () ->
                LOG.info("warmed up with {} requests", new EngineWarmUp().runRequests(isFinished)));
  }

  /** Returns the number of requests that succeeded. */
  int runRequests(BooleanSupplier isFinished) {
    try (ScratchCluster cluster = new ScratchCluster()) {
      while (sentCount < MAX_REQUEST_COUNT && !isFinished.getAsBoolean()) {
        for (int count = sentCount - successCount - failureCount; count < CONCURRENCY; count++) {
          MessageLite request = sentCount++ % 3 == 0 ? createWrite() : createTraversal();
          cluster
              .getLoop(1 + random.nextInt(ScratchCluster.NODE_COUNT))
              .getEndpoints()
              .handle(request, this);
        }
        cluster.runStep();
      }
    }
    return successCount;
  }

  private WriteRequest createWrite() {
    WriteRequest.Builder request = WriteRequest.newBuilder();
    request
        .addMutationsBuilder()
        .getPutEdgeBuilder()
        .setSource(drawVertex())
        .setLabel("edge")
        .setTarget(drawVertex())
        .setKey(random.nextInt(4) == 0 ? "" : Long.toHexString(random.nextLong()))
        .addProperties(Property.newBuilder().setName("number").setIntegerValue(sentCount))
        .addProperties(Property.newBuilder().setName("text").setStringValue("value"));
    return request.build();
  }

  private TraverseRequest createTraversal() {
    TraverseRequest.Builder request = TraverseRequest.newBuilder().addStart(drawVertex());
    Step step = Step.newBuilder().addLabels("edge").setFromMs(1).setLimit(5).build();
    request.addSteps(step);
    switch (random.nextInt(3)) {
      case 0 -> request.setResult(TraverseRequest.Result.EDGES);
      case 1 ->
          request
              .setResult(TraverseRequest.Result.AGGREGATES)
              .getAggregatesBuilder()
              .setCountEdges(true)
              .addSum("number");
      default -> request.addSteps(step);
    }
    return request.build();
  }

  private VertexId drawVertex() {
    return VertexId.newBuilder()
        .setLabel("vertex")
        .setKey("vertex-key-" + random.nextInt(1 << random.nextInt(11)))
        .build();
  }

  @Override
  public String getPrincipal() {
    return "";
  }

  @Override
  public boolean isCancelled() {
    return false;
  }

  @Override
  public void respond(byte[] encodedResponse, int offset, int length) {
    successCount++;
  }

  @Override
  public void fail(ErrorDetail error) {
    failureCount++;
  }
}
