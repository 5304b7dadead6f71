package io.raftgraph.testing.query;

import static java.util.Objects.requireNonNull;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.VertexId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A small random graph with the schema of LDBC FinBench. A key begins with its vertex's label. */
final class FinBenchGraph {
  static final int VERTICES_PER_LABEL = 16;
  static final long START_MS = 100;
  static final long END_MS = 900;

  record Link(String source, String label, String target, long timestampMs, long amount) {}

  private final Random random = new Random(1);
  private final Map<String, Map<String, Object>> vertices = new TreeMap<>();
  private final List<Link> links = new ArrayList<>();

  FinBenchGraph() {
    for (int index = 0; index < VERTICES_PER_LABEL; index++) {
      vertices.put(
          "account-" + index,
          Map.of("createTime", (long) index, "isBlocked", random.nextBoolean(), "type", "card"));
      vertices.put(
          "medium-" + index, Map.of("isBlocked", random.nextBoolean(), "type", "type" + index % 3));
      vertices.put(
          "loan-" + index,
          Map.of("loanAmount", random.nextLong(1, 100_000), "balance", random.nextLong(1000)));
    }
    addLinks("account", "transfer", "account", 110);
    addLinks("account", "withdraw", "account", 40);
    addLinks("person", "own", "account", 20);
    addLinks("company", "own", "account", 8);
    addLinks("medium", "signIn", "account", 30);
    addLinks("loan", "deposit", "account", 30);
    addLinks("account", "repay", "loan", 30);
    addLinks("person", "invest", "company", 80);
    addLinks("person", "guarantee", "person", 22);
    addLinks("person", "apply", "loan", 20);
    addTiedTriangles();
  }

  static VertexId createId(String key) {
    return Elements.createVertexId(key.substring(0, key.indexOf('-')), key);
  }

  Mutation[] createMutations() {
    List<Mutation> mutations = new ArrayList<>();
    vertices.forEach(
        (key, properties) -> mutations.add(Mutations.putVertex(createId(key), properties)));
    for (Link link : links) {
      mutations.add(
          Mutations.putEdge(
              createId(link.source),
              link.label,
              createId(link.target),
              "e" + mutations.size(),
              link.timestampMs,
              Map.of("amount", link.amount)));
    }
    return mutations.toArray(Mutation[]::new);
  }

  Object getProperty(String vertex, String name) {
    return requireNonNull(requireNonNull(vertices.get(vertex)).get(name));
  }

  boolean isBlocked(String vertex) {
    return (Boolean) getProperty(vertex, "isBlocked");
  }

  long sumProperty(Collection<String> keys, String name) {
    return keys.stream().mapToLong(key -> (Long) getProperty(key, name)).sum();
  }

  Stream<Link> findOutgoing(String vertex, String label) {
    return findLinks(label).filter(link -> link.source.equals(vertex));
  }

  Stream<Link> findIncoming(String vertex, String label) {
    return findLinks(label).filter(link -> link.target.equals(vertex));
  }

  /** Returns all chains of 1 to 3 transfers with rising timestamps. */
  List<List<Link>> findTraces() {
    List<List<Link>> traces = new ArrayList<>(findLinks("transfer").map(List::of).toList());
    for (int index = 0; index < traces.size() && traces.get(index).size() < 3; index++) {
      List<Link> trace = traces.get(index);
      findOutgoing(trace.getLast().target, "transfer")
          .filter(link -> link.timestampMs > trace.getLast().timestampMs)
          .forEach(link -> traces.add(Stream.concat(trace.stream(), Stream.of(link)).toList()));
    }
    return traces;
  }

  private void addLinks(String sourceLabel, String label, String targetLabel, int count) {
    for (int index = 0; index < count; index++) {
      links.add(
          new Link(
              sourceLabel + "-" + random.nextInt(VERTICES_PER_LABEL),
              label,
              targetLabel + "-" + random.nextInt(VERTICES_PER_LABEL),
              20 * random.nextLong(50),
              random.nextLong(1, 100_000)));
    }
  }

  /**
   * Adds cycles that only the second sort key of complex read 4 orders, against their key order.
   */
  private void addTiedTriangles() {
    for (long amount : List.of(2L, 3L, 1L)) {
      String third = "account-tied" + amount;
      vertices.put(third, Map.of("isBlocked", false));
      links.add(new Link("account-1", "transfer", third, 500, amount));
      links.add(new Link(third, "transfer", "account-0", 500, 7));
    }
    links.add(new Link("account-0", "transfer", "account-1", 500, 7));
  }

  /** The window applies to all labels except those of ownership and loan applications. */
  private Stream<Link> findLinks(String label) {
    boolean ignoresWindow = label.equals("own") || label.equals("apply");
    return links.stream()
        .filter(
            link ->
                link.label.equals(label)
                    && (ignoresWindow
                        || (link.timestampMs > START_MS && link.timestampMs < END_MS)));
  }
}
