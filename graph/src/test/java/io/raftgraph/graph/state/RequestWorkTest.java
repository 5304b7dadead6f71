package io.raftgraph.graph.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.store.Slice;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Checks that the work of a request without changes is bounded. */
final class RequestWorkTest {
  @AutoClose private final TestShard shard = new TestShard(0, 1);

  @Test
  void repeatedLabelsOfADeleteAreNotSearchedForEachPendingEdge() throws IOException {
    measureDeletesNs("a", 1);
    long baselineNs = measureDeletesNs("b", 1);

    assertThat(measureDeletesNs("c", 2600)).isLessThan(10 * baselineNs + 1_000_000_000);
  }

  private long measureDeletesNs(String source, int labelCount) throws IOException {
    String delete =
        "delete_edges {vertex <%s> %s}".formatted(source, "labels: 'x' ".repeat(labelCount));
    String[] mutations =
        Stream.concat(
                IntStream.range(0, 9000)
                    .mapToObj(
                        key ->
                            "put_edge {source <%s> label: 'p' target <d> key: '%d'}"
                                .formatted(source, key)),
                Collections.nCopies(100, delete).stream())
            .toArray(String[]::new);
    long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    shard.write(mutations);
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
  }

  @Test
  void repeatedPutsOfALargeVertexAreRejected() throws IOException {
    shard.write(
        "put_vertex {vertex <a> properties {name: 'note' string_value: '%s'}}"
            .formatted("x".repeat(1 << 20)));
    shard.commitAll();
    assertThat(repeatMutation("put_vertex {vertex <a>}", 60)).hasSize(60);
    assertThat(repeatMutation("put_vertex {vertex <a>}", 1000))
        .containsExactly("READS_TOO_LARGE 64");
  }

  @Test
  void onlyDeletesWithoutLabelsPayForAllLabels() throws IOException {
    putLabels();
    assertThat(repeatMutation("delete_edges {vertex <a> labels: 'other'}", 1000)).hasSize(1000);
    assertThat(repeatMutation("delete_edges {vertex <a> to_ms: 1}", 1000))
        .containsExactly("READS_TOO_LARGE 66");
    assertThat(shard.write("delete_vertex {vertex <a>}")).containsExactly("DELETED 0");
  }

  @Test
  void deletesPayForTheEdgesThatTheRequestHasDeleted() throws IOException {
    List<String> edges =
        IntStream.range(0, 1000)
            .mapToObj(key -> "{source <a> label: 'paid' target <b> key: '%0600d'}".formatted(key))
            .toList();
    shard.write(edges.stream().map(edge -> "put_edge " + edge).toArray(String[]::new));
    shard.commitAll();
    Stream<String> deletes =
        Stream.concat(
            edges.stream().map(edge -> "delete_edge " + edge),
            Collections.nCopies(1000, "delete_edges {vertex <a>}").stream());
    assertThat(shard.write(deletes.toArray(String[]::new)))
        .singleElement()
        .asString()
        .startsWith("READS_TOO_LARGE");
  }

  @Test
  void scanYieldsBetweenListsWithoutAMatch() throws IOException {
    putLabels();
    SelectedEdgeCursor cursor =
        new SelectedEdgeCursor(
            shard.leader.getGraph(),
            TestMutations.parseMutation("delete_edges {vertex <a> from_ms: 2000}")
                .getDeleteEdges());
    int callCount = 1;
    for (; !cursor.nextWithin(100); callCount++) {
      assertThat(cursor.isComplete()).isFalse();
    }
    assertThat(callCount).isEqualTo(20);
    assertThat(cursor.label()).isEqualTo(Slice.of("label-2000"));
  }

  private void putLabels() throws IOException {
    shard.write(
        IntStream.rangeClosed(1, 2000)
            .mapToObj(
                number ->
                    "put_edge {source <a> label: 'label-%04d' target <b> timestamp_ms: %d}"
                        .formatted(number, number))
            .toArray(String[]::new));
    shard.commitAll();
    shard.restartLeader();
  }

  private List<String> repeatMutation(String text, int count) {
    return TestShard.describeResults(
        shard.evaluate(Collections.nCopies(count, TestMutations.parseMutation(text))));
  }
}
