package io.raftgraph.graph.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the mutations that follow a stepwise delete in its shard, before its steps have run. */
final class DeletionOrderTest {
  private static final String PUT_A_B =
      "put_edge {source <a> label: 'paid' target <b> timestamp_ms: 10}";
  private static final String DELETE_A_IF_ISOLATED = "delete_vertex {vertex <a> if_no_edges: true}";

  @AutoClose private final TestShard shard = new TestShard(0, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ifNoEdgesSeesEarlierDeletesAtBothEnds(boolean isApplied) throws IOException {
    writeEdges(isApplied, PUT_A_B, "put_edge {source <c> label: 'used' target <a>}");

    assertThat(shard.write("delete_edges {vertex <a>}", DELETE_A_IF_ISOLATED))
        .containsExactly("VERTEX_HAS_EDGES 1");
    assertThat(
            shard.write(
                "delete_edges {vertex <a> to_ms: 10}",
                "delete_vertex {vertex <c>}",
                DELETE_A_IF_ISOLATED))
        .containsExactly("VERTEX_HAS_EDGES 2");
    assertThat(
            shard.write(
                "delete_edges {vertex <a>}", "delete_vertex {vertex <c>}", DELETE_A_IF_ISOLATED))
        .containsExactly("DELETED 0", "DELETED 0", "DELETED 0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ifWithinSeesAnEarlierDeleteOfATarget(boolean isApplied) throws IOException {
    writeEdges(isApplied, formatPayment("b", 100, ""), formatPayment("c", -100, ""));
    String payment =
        formatPayment(
            "d", 50, "if_within {window_ms: 60000 property: 'amount' max_sum {integer_value: 60}}");

    assertThat(shard.write("delete_vertex {vertex <c>}", payment))
        .containsExactly("WINDOW_LIMIT_EXCEEDED 1");
    assertThat(
            shard
                .write(
                    "delete_vertex {vertex <b>}",
                    formatPayment("d", 1, "if_within {window_ms: 60000 max_count: 2}"))
                .getLast())
        .startsWith("CREATED");
  }

  @Test
  void repeatedDeleteEdgesIsUnchanged() {
    shard.write(PUT_A_B);
    assertThat(shard.write("delete_edges {vertex <a>}", "delete_edges {vertex <a>}"))
        .containsExactly("DELETED 0", "UNCHANGED 0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"vertex <a>", "vertex <b> direction: IN"})
  void equalPutTakesItsEdgeOutOfARunningDelete(String selector) throws IOException {
    writeEdges(true, PUT_A_B, "delete_edges {" + selector + "}");
    assertThat(shard.write(PUT_A_B)).containsExactly("UPDATED 5");
    assertThat(shard.write(PUT_A_B)).containsExactly("UNCHANGED 5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"vertex <a>", "vertex <b> direction: IN"})
  void putWaitsUntilARunningErasureHasDeletedItsEdge(String selector) throws IOException {
    writeEdges(true, PUT_A_B, "delete_edges {" + selector + " erase: true}");
    shard.failOver();
    String update = formatPayment("b", 1, "");
    assertThat(shard.write(update)).containsExactly("DELETION_IN_PROGRESS");
    shard.write("delete_edge {source <a> label: 'paid' target <b>}");
    assertThat(shard.write(update).getFirst()).startsWith("CREATED");
  }

  private void writeEdges(boolean isApplied, String... mutations) throws IOException {
    shard.write(mutations);
    if (isApplied) {
      shard.commitAll();
    }
  }

  private static String formatPayment(String target, long amount, String condition) {
    return "put_edge {source <a> label: 'paid' target <%s> properties {name: 'amount' integer_value: %d} %s}"
        .formatted(target, amount, condition);
  }
}
