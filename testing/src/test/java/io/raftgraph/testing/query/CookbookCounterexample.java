package io.raftgraph.testing.query;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.VertexId;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A graph that comes close to what a section of the cookbook looks for, but must not match.
 *
 * @param heading the beginning of the section's heading
 * @param responses the expected fields for each request of the section, with ' for "
 */
record CookbookCounterexample(String heading, List<Mutation> graph, List<String> responses) {
  private static final long BASE_TIME_MS = 1_700_000_000_000L;
  private static final long HOUR_MS = 3_600_000;
  private static final long MONTH_MS = 30 * 24 * HOUR_MS;
  private static final String NOT_FOUND = "{'outcome': 'NOT_FOUND'}";
  private static final String CONDITION_FAILED = "{'error': {'code': 'CONDITION_FAILED'}}";

  static final List<CookbookCounterexample> ALL =
      List.of(
          create(
              "Velocity",
              "{'aggregates': {'count_edges': 0}}",
              putTransfer("ann", "bob", 1999, 100),
              putTransfer("bob", "ann", 3000, 100)),
          create(
              "Structuring",
              "{'groups': []}",
              putTransfer("ann", "bob", 1000, 8999),
              putTransfer("ann", "bob", 2000, 10_000),
              putTransfer("bob", "ann", 3000, 9500)),
          create(
              "Shared devices",
              "{'vertices': []}",
              putAccount("ann", Map.of("risk", 9)),
              putAccount("dan", Map.of("risk", 4, "blocked", false)),
              putAccount("eve", Map.of("risk", 9)),
              putUse("ann", "d1", 0),
              putUse("dan", "d1", 0),
              putUse("eve", "d2", 0)),
          create(
              "Common neighbors",
              "{'vertices': []}",
              putUse("ann", "d1", 0),
              putUse("dan", "d2", 0)),
          create(
              "Rings: does this payment",
              NOT_FOUND,
              // A ring from a month ago, and new hops that are out of order or after the payment.
              putTransfer("ann", "bob", 1000 - MONTH_MS, 100),
              putTransfer("bob", "cat", 2000 - MONTH_MS, 100),
              putTransfer("cat", "ann", 3000 - MONTH_MS, 100),
              putTransfer("ann", "dan", 2500, 100),
              putTransfer("dan", "cat", 2400, 100),
              putTransfer("ann", "cat", 3001, 100),
              putTransfer("cat", "ann", 3000, 100)),
          create(
              "Rings: has money ever",
              NOT_FOUND,
              putTransfer("ann", "bob", 0, 100),
              putTransfer("bob", "ann", HOUR_MS + 1, 100)),
          create(
              "Distance",
              NOT_FOUND,
              putAccount("ann", Map.of("blocked", true)),
              putAccount("bob", Map.of("blocked", false)),
              putAccount("eve", Map.of("blocked", true)),
              putTransfer("ann", "bob", 0, 100),
              putUse("ann", "d1", 0),
              putUse("eve", "d1", 0)),
          create(
              "Tracing",
              NOT_FOUND,
              putTransfer("bob", "cat", 2000, 100),
              putTransfer("cat", "dan", 1000, 100),
              putTransfer("dan", "bob", 3000, 100)),
          create(
              "Source of funds",
              "{'groups': [{'vertex': {'key': 'cat'}}]}",
              putTransfer("cat", "eve", 1000, 100),
              putTransfer("bob", "cat", 2000, 100),
              putTransfer("eve", "ann", 500, 100)),
          create(
              "Pass-through accounts",
              "{'groups': []}",
              putTransfer("ann", "bob", 1000, 9500),
              putTransfer("bob", "cat", -MONTH_MS, 9500),
              putTransfer("ann", "dan", -MONTH_MS, 9500),
              putTransfer("dan", "cat", 1000, 9500)),
          create(
              "Several accounts",
              "{'groups': []}",
              putTransfer("ann", "bob", 1000, 10_000),
              putTransfer("cat", "bob", 1000, 20_000)),
          create(
              "A whole check",
              "{'results': [{'get': {'found': false}}, {'traverse': {'aggregates': {'sum': {'amount': 5}}}},"
                  + " {'traverse': {'vertices': []}}]}",
              putTransfer("ann", "bob", 1999, 100),
              putTransfer("ann", "bob", 2000, 5),
              putUse("ann", "d1", 0),
              putUse("bob", "d2", 0)),
          create(
              "Case view",
              "{'vertices': [{'key': 'eve'}, {'key': 'cat'}, {'key': 'bob'}]}",
              putTransfer("eve", "cat", 0, 100),
              putTransfer("cat", "bob", 0, 100),
              putTransfer("bob", "ann", 0, 100)),
          create(
              "Fan-in and fan-out",
              "{'found': true, 'degrees': []}",
              putAccount("cat", Map.of()),
              putTransfer("ann", "bob", 0, 100)),
          create(
              "Statement",
              "{'edges': []}",
              putUse("ann", "d1", 0),
              putTransfer("bob", "cat", 0, 1)),
          create(
              "Block list",
              "{'vertices': []}",
              putAccount("ann", Map.of("blocked", false)),
              putAccount("bob", Map.of("risk", 9)),
              Mutations.putVertex(createDevice("d1"), Map.of("blocked", true))),
          new CookbookCounterexample(
              "Redelivery",
              List.of(putPayment("settled")),
              List.of(CONDITION_FAILED, CONDITION_FAILED)),
          create("Late updates", CONDITION_FAILED, putPayment("refunded")),
          create("Spending limit", CONDITION_FAILED, putTransfer("pia", "max", 0, 9601)),
          new CookbookCounterexample(
              "Device links",
              List.of(putUse("pia", "d7", 20_000)),
              List.of("{'duplicate': false}", "{'timestamp_ms': 1700000020000}")));

  void writeGraph(RaftGraphClient client) {
    client.write(graph.toArray(Mutation[]::new));
  }

  void deleteGraph(RaftGraphClient client) {
    client.write(
        graph.stream()
            .flatMap(
                put ->
                    put.hasPutVertex()
                        ? Stream.of(put.getPutVertex().getVertex())
                        : Stream.of(put.getPutEdge().getSource(), put.getPutEdge().getTarget()))
            .distinct()
            .map(Mutations::deleteVertex)
            .toArray(Mutation[]::new));
  }

  private static CookbookCounterexample create(String heading, String response, Mutation... graph) {
    return new CookbookCounterexample(heading, List.of(graph), List.of(response));
  }

  private static Mutation putAccount(String key, Map<String, ?> properties) {
    return Mutations.putVertex(createAccount(key), properties);
  }

  private static Mutation putTransfer(String payer, String payee, long offsetMs, long amount) {
    return Mutations.putEdge(
        createAccount(payer),
        "transfer",
        createAccount(payee),
        "t" + offsetMs,
        BASE_TIME_MS + offsetMs,
        Map.of("amount", amount));
  }

  private static Mutation putUse(String account, String device, long offsetMs) {
    return Mutations.putEdge(
        createAccount(account),
        "used",
        createDevice(device),
        "",
        BASE_TIME_MS + offsetMs,
        Map.of());
  }

  private static Mutation putPayment(String status) {
    return Mutations.putEdge(
        createAccount("pia"),
        "paid",
        Elements.createVertexId("merchant", "m1"),
        "p7",
        BASE_TIME_MS,
        Map.of("status", status));
  }

  private static VertexId createAccount(String key) {
    return Elements.createVertexId("account", key);
  }

  private static VertexId createDevice(String key) {
    return Elements.createVertexId("device", key);
  }
}
