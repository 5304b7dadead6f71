package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.SharedRound;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.VertexId;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The leader reads of one Cypher statement on an index node. */
class SharedRoundTest {
  private static final VertexId VERTEX = BlockingCluster.findVertex("account", 0);

  private record StatementContext(SharedRound round, CompletableFuture<byte[]> response)
      implements RequestContext {
    @Override
    public String getPrincipal() {
      return "";
    }

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public SharedRound getSharedRound() {
      return round;
    }

    @Override
    public void respond(byte[] encodedResponse, int offset, int length) {
      response.complete(Arrays.copyOfRange(encodedResponse, offset, offset + length));
    }

    @Override
    public void fail(ErrorDetail error) {
      response.completeExceptionally(new RaftGraphException(error));
    }
  }

  @AutoClose private final IndexedCluster indexed = new IndexedCluster(Map.of());

  @Test
  void indexReadIsNotOlderThanAnEarlierReadOnTheShards() {
    indexed.applySchema(IndexedCluster.SCHEMA);
    indexed.putVertex(VERTEX, 1);
    indexed.awaitReady();
    GetRequest uncovered = GetRequest.newBuilder().setVertex(VERTEX).build();
    GetRequest covered = uncovered.toBuilder().addProperties("count").build();

    for (long count = 2; count < 12; count++) {
      indexed.cluster.runFor(Duration.ofMillis(100));
      SharedRound round = new SharedRound();
      assertThat(readVertex(covered, round).getAnsweredByIndex()).isTrue();
      // The index receives this write later than the reply to the read on the shards.
      indexed.cluster.setNetworkDelay(IndexedCluster.INDEX_NODE, Duration.ofMillis(50));
      indexed.putVertex(VERTEX, count);
      indexed.cluster.setNetworkDelay(IndexedCluster.INDEX_NODE, Duration.ZERO);
      long version = readVertex(uncovered, round).getVersion();

      assertThat(readVertex(covered, round).getVersion()).isEqualTo(version);
    }
  }

  private GetResponse readVertex(GetRequest request, SharedRound round) {
    StatementContext context = new StatementContext(round, new CompletableFuture<>());
    requireNonNull(indexed.indexMachine.process)
        .runOnLoop(
            indexed.getLoop(), () -> indexed.getLoop().getEndpoints().handle(request, context));
    indexed.cluster.runUntil(context.response()::isDone);
    return BlockingCluster.parseResponse(context.response(), GetResponse.parser());
  }
}
