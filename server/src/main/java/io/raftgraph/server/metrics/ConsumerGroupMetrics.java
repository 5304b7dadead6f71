package io.raftgraph.server.metrics;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.DescribeGroupRequest;
import io.raftgraph.protocol.v1.DescribeGroupResponse;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.ListGroupsRequest;
import io.raftgraph.protocol.v1.ListGroupsResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The lag of each consumer group. Only the leader of the metadata group samples and reports it. */
public final class ConsumerGroupMetrics {
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  private final EngineLoop loop;
  private final MultiGauge lagChanges;
  private final MultiGauge expirySeconds;
  private boolean isSampling;

  private ConsumerGroupMetrics(EngineLoop loop) {
    this.loop = loop;
    this.lagChanges =
        MultiGauge.builder("raftgraph.group.lag.changes").register(loop.getMeterRegistry());
    this.expirySeconds =
        MultiGauge.builder("raftgraph.group.token.expiry.seconds")
            .register(loop.getMeterRegistry());
  }

  /** Starts to sample. Called before the loops run. */
  public static void install(Node node) {
    node.getControlLoop()
        .scheduleRepeating(
            SAMPLE_INTERVAL_NS, new ConsumerGroupMetrics(node.getControlLoop())::sampleGroups);
  }

  private void sampleGroups() {
    if (loop.getTopology().getLeader(loop.getTopology().getMetadataShard()) != loop.getNodeId()) {
      publishGroups(List.of());
    } else if (!isSampling) {
      isSampling = true;
      callEndpoint(ListGroupsRequest.getDefaultInstance(), ListGroupsResponse.parser())
          .thenCompose(this::describeGroups)
          .exceptionally(_ -> List.of())
          .thenAccept(
              groups -> {
                isSampling = false;
                publishGroups(groups);
              });
    }
  }

  /** Describes one group at a time, because each description reads every shard. */
  private CompletableFuture<List<DescribeGroupResponse>> describeGroups(
      ListGroupsResponse listing) {
    List<DescribeGroupResponse> descriptions = new ArrayList<>();
    CompletableFuture<?> progress = CompletableFuture.completedFuture(listing);
    for (ListGroupsResponse.Group group : listing.getGroupsList()) {
      DescribeGroupRequest request =
          DescribeGroupRequest.newBuilder().setGroup(group.getGroup()).build();
      progress =
          progress
              .thenCompose(_ -> callEndpoint(request, DescribeGroupResponse.parser()))
              .thenApply(descriptions::add);
    }
    return progress.thenApply(_ -> descriptions);
  }

  private void publishGroups(List<DescribeGroupResponse> groups) {
    List<MultiGauge.Row<?>> lagRows = new ArrayList<>();
    List<MultiGauge.Row<?>> expiryRows = new ArrayList<>();
    for (DescribeGroupResponse group : groups) {
      Tags tags = Tags.of("group", group.getGroup());
      var laggingShards =
          group.getShardsList().stream()
              .filter(shard -> shard.getLagChanges() > 0 || shard.getExpired())
              .toList();
      lagRows.add(
          MultiGauge.Row.of(
              tags,
              laggingShards.stream().mapToLong(DescribeGroupResponse.Shard::getLagChanges).sum()));
      expiryRows.add(
          MultiGauge.Row.of(
              tags,
              laggingShards.stream()
                  .mapToDouble(shard -> shard.getExpiresInMs() / 1000.0)
                  .min()
                  .orElse(Double.POSITIVE_INFINITY)));
    }
    lagChanges.register(lagRows, true);
    expirySeconds.register(expiryRows, true);
  }

  private <T> CompletableFuture<T> callEndpoint(MessageLite request, Parser<T> responseParser) {
    CompletableFuture<T> response = new CompletableFuture<>();
    loop.getEndpoints()
        .handle(
            request,
            new RequestContext() {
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
                try {
                  response.complete(responseParser.parseFrom(encodedResponse, offset, length));
                } catch (InvalidProtocolBufferException e) {
                  response.completeExceptionally(e);
                }
              }

              @Override
              public void fail(ErrorDetail error) {
                response.completeExceptionally(new RaftGraphException(error));
              }
            });
    return response;
  }
}
