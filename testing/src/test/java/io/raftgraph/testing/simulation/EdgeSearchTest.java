package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.SearchEdgesRequest;
import io.raftgraph.protocol.v1.SearchEdgesResponse;
import io.raftgraph.protocol.v1.VertexId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class EdgeSearchTest {
  private static final VertexId HUB = BlockingCluster.findVertex("account", 0);

  private final BlockingCluster cluster = new BlockingCluster(1, Map.of());

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void pagesReturnEachMatchOnceDespiteLeaderChanges() {
    cluster.write(IntStream.range(0, 3000).mapToObj(EdgeSearchTest::createEdge).toList());
    cluster.write(List.of(Mutations.putEdge(HUB, "sent", HUB, "", 0, Map.of("mcc", -1))));

    List<Long> values = new ArrayList<>();
    for (int shard = 0; shard < BlockingCluster.SHARD_COUNT; shard++) {
      SearchEdgesRequest.Builder request = createRequest("paid").setShard(shard);
      request.addProperties("mcc");
      do {
        SearchEdgesResponse page = searchEdges(request);
        page.getPropertiesList().forEach(property -> values.add(property.getIntegerValue()));
        request.setPosition(page.getNextPosition());
        cluster.restartNode(cluster.findLeader(shard).orElseThrow());
        cluster.runFor(Duration.ofSeconds(5));
      } while (!request.getPosition().isEmpty());
    }

    assertThat(values)
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, 3000).filter(number -> number % 499 == 0).boxed().toList());
  }

  @Test
  void searchWithoutPropertiesEndsAtTheFirstEdgeOfItsLabel() {
    cluster.write(List.of(Mutations.putEdge(HUB, "paid", HUB, "", -5, Map.of())));

    SearchEdgesResponse page = searchEdges(createRequest("paid"));

    assertThat(page.getHasEdges()).isTrue();
    assertThat(page.getNextPosition()).isNotEmpty();
    assertThat(searchEdges(createRequest("pai")))
        .isEqualTo(SearchEdgesResponse.getDefaultInstance());
  }

  @Test
  void invalidRequestIsRefused() {
    Map.of(
            "label", createRequest(""),
            "shard", createRequest("paid").setShard(BlockingCluster.SHARD_COUNT),
            "position", createRequest("paid").setPosition(ByteString.copyFromUtf8("x")),
            "properties", createRequest("paid").addAllProperties(Collections.nCopies(1025, "p")))
        .forEach(
            (field, request) ->
                assertThatThrownBy(() -> searchEdges(request)).hasMessageContaining(field));
  }

  private SearchEdgesResponse searchEdges(SearchEdgesRequest.Builder request) {
    return cluster.call(request.build(), SearchEdgesResponse.parser());
  }

  private static SearchEdgesRequest.Builder createRequest(String label) {
    return SearchEdgesRequest.newBuilder().setLabel(label);
  }

  /** Half of the edges are in one list, which is longer than a slice. */
  private static Mutation createEdge(int number) {
    VertexId other = Elements.createVertexId("account", "a" + number);
    return Mutations.putEdge(
        number % 2 == 0 ? HUB : other,
        "paid",
        other,
        "",
        number,
        Map.of(number % 499 == 0 ? "mcc" : "amount", number));
  }
}
