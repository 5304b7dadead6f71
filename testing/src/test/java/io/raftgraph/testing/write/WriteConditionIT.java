package io.raftgraph.testing.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code if_exists}, {@code if_match} and {@code if_within}, through every interface. */
final class WriteConditionIT extends SharedClusterBase {
  private static final Filter IS_PENDING =
      Filter.newBuilder().setProperty("status").setEq(Elements.createValue("pending")).build();

  @ParameterizedTest
  @EnumSource
  void lateUpdateNeitherRecreatesNorOverwritesAPayment(ClientInterface api) {
    VertexId payer = Elements.createVertexId("account", "payer-" + api);
    WriteRequest settle =
        Mutations.createRequest(
            Mutations.putVertex(payer, Map.of("has_settled", true)),
            Mutations.withIfMatch(
                Mutations.withIfExists(createPayment(payer, "settled")), IS_PENDING));

    assertThatThrownBy(() -> api.sendRequest(cluster, settle))
        .hasMessageContaining("mutations[1]: if_exists");
    assertThat(cluster.getClient().get(GetRequest.newBuilder().setVertex(payer).build()).getFound())
        .isFalse();

    cluster.getClient().write(createPayment(payer, "pending"));
    assertThat(((WriteResponse) api.sendRequest(cluster, settle)).getResults(1).getOutcome())
        .isEqualTo(MutationResult.Outcome.UPDATED);
    assertThatThrownBy(() -> api.sendRequest(cluster, settle))
        .hasMessageContaining("do not match if_match");
  }

  @ParameterizedTest
  @EnumSource
  void ifExistsFalseIsRefused(ClientInterface api) {
    Mutation.Builder put =
        createPayment(Elements.createVertexId("account", "new-" + api), "pending").toBuilder();
    put.getPutEdgeBuilder().setIfExists(false);
    assertThatThrownBy(() -> api.sendRequest(cluster, Mutations.createRequest(put.build())))
        .hasMessageContaining("set expected_version to 0");
  }

  @ParameterizedTest
  @EnumSource
  void paymentAboveTheLimitIsRefusedAndItsRetryKeepsThatOutcome(ClientInterface api) {
    VertexId card = Elements.createVertexId("card", "limited-" + api);
    cluster.getClient().write(createLimitedPayment(card, "p1", 700));
    WriteRequest second =
        Mutations.createRequest(createLimitedPayment(card, "p2", 301)).toBuilder()
            .setRequestId("second-" + api)
            .build();
    String refusal = "window would exceed if_within[0].max_sum";
    assertThatThrownBy(() -> api.sendRequest(cluster, second)).hasMessageContaining(refusal);

    cluster.getClient().write(createLimitedPayment(card, "p1", 699));
    assertThatThrownBy(() -> api.sendRequest(cluster, second)).hasMessageContaining(refusal);
    WriteRequest renewed = second.toBuilder().setRequestId("renewed-" + api).build();
    assertThat(((WriteResponse) api.sendRequest(cluster, renewed)).getResults(0).getOutcome())
        .isEqualTo(MutationResult.Outcome.CREATED);
  }

  @Test
  void concurrentPaymentsFillTheLimitExactly() {
    VertexId card = Elements.createVertexId("card", "racing");
    List<CompletableFuture<Boolean>> results =
        IntStream.range(0, 200)
            .mapToObj(number -> createLimitedPayment(card, "p" + number, 10))
            .map(cluster.getClient()::writeAsync)
            .map(write -> write.handle((_, failure) -> failure == null))
            .toList();
    assertThat(results.stream().filter(CompletableFuture::join)).hasSize(100);
    assertThat(graph.countEdges(card)).isEqualTo(100);
  }

  @Test
  void commandOptionLimitsTheCountOfAWindow() {
    String put =
        "write --source=card:counted --label=paid --target=merchant:m --if-within={\"window_ms\":3600000,\"max_count\":1} --key=";
    cluster.runCommand((put + "p1").split(" ")).requireSuccess();
    assertThatThrownBy(() -> cluster.runCommand((put + "p2").split(" ")).requireSuccess())
        .hasMessageContaining("if_within[0].max_count");
  }

  private static Mutation createLimitedPayment(VertexId card, String key, long amount) {
    VertexId merchant = Elements.createVertexId("merchant", "m");
    return Mutations.withMaxSum(
        Mutations.putEdge(card, "paid", merchant, key, Map.of("amount", amount)),
        Duration.ofDays(1),
        "amount",
        1000);
  }

  @Test
  void commandOptionsGuardAVertexDelete() {
    VertexId vertex = Elements.createVertexId("account", "guarded");
    String[] delete = {
      "write",
      "--vertex=account:guarded",
      "--delete",
      "--if-exists",
      "--if-match={\"not\": {\"property\": \"risk\", \"in\": [8, 9]}}"
    };

    assertThatThrownBy(() -> cluster.runCommand(delete).requireSuccess())
        .hasMessageContaining("does not exist");
    cluster
        .getClient()
        .write(Mutations.putVertex(vertex, Map.of("risk", 9)), createPayment(vertex, "pending"));
    assertThatThrownBy(() -> cluster.runCommand(delete).requireSuccess())
        .hasMessageContaining("do not match");
    assertThat(graph.countEdges(vertex)).isEqualTo(1);

    cluster.getClient().write(Mutations.putVertex(vertex, Map.of("risk", 1)));
    cluster.runCommand(delete).requireSuccess();
    assertThat(graph.countEdges(vertex)).isZero();
  }

  @Test
  void invalidConditionsAreRefused() {
    Mutation put = createPayment(Elements.createVertexId("account", "invalid"), "pending");
    Filter withUnknownField =
        IS_PENDING.toBuilder()
            .setUnknownFields(UnknownFieldSet.newBuilder().mergeVarintField(99, 1).build())
            .build();
    Map<Filter, String> messagesByFilter =
        Map.of(
            Filter.getDefaultInstance(), "if_match must not be empty",
            IS_PENDING.toBuilder().setEq(Value.getDefaultInstance()).build(),
                "if_match compares with null",
            Filter.newBuilder().setNot(withUnknownField).build(), "if_match has an unknown field");

    messagesByFilter.forEach(
        (filter, message) ->
            assertThatThrownBy(() -> cluster.getClient().write(Mutations.withIfMatch(put, filter)))
                .hasMessageContaining(message));
    assertThatThrownBy(
            () ->
                cluster
                    .getClient()
                    .write(
                        Mutations.withIfExists(put),
                        createPayment(Elements.createVertexId("account", "other"), "pending")))
        .hasMessageContaining("allow_partial");
  }

  private static Mutation createPayment(VertexId payer, String status) {
    return Mutations.putEdge(
        payer, "paid", Elements.createVertexId("merchant", "m1"), "p1", Map.of("status", status));
  }
}
