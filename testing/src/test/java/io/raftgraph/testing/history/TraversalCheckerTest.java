package io.raftgraph.testing.history;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Answers of a two-hop traversal from a, over a->b, b->c, the concurrent b->d, and the later b->e.
 */
class TraversalCheckerTest {
  private static final CommittedLog LOG =
      new CommittedLog(
          List.of(
              List.of(
                  createPut(1, "a", "b"),
                  createPut(2, "b", "c"),
                  createPut(3, "b", "d"),
                  createPut(4, "b", "e"))));

  @ParameterizedTest
  @CsvSource({"9, c, false", "9, d c, false", "1, c, false", "1, d, true"})
  void acceptsEitherStateOfAConcurrentEdge(int limit, String keys, boolean isTruncated) {
    assertThatCode(() -> checkAnswer(2, limit, keys, isTruncated)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource({
    "2, 9, d, false, lacks",
    "3, 9, c, false, lacks",
    "2, 9, e d c, false, cannot have seen",
    "3, 1, c, true, cannot have seen",
    "2, 9, c c, false, repeats",
    "2, 9, c, true, truncated",
    "3, 1, d, false, truncated"
  })
  void reportsAnImpossibleAnswer(
      long savedSequence, int limit, String keys, boolean isTruncated, String finding) {
    assertThatThrownBy(() -> checkAnswer(savedSequence, limit, keys, isTruncated))
        .isInstanceOf(PromiseViolation.class)
        .hasMessageContaining(finding);
  }

  private static void checkAnswer(long savedSequence, int limit, String keys, boolean isTruncated) {
    Step step = Step.newBuilder().setLimit(limit).build();
    TraverseRequest request =
        TraverseRequest.newBuilder()
            .addStart(createAccount("a"))
            .addSteps(step)
            .addSteps(step)
            .build();
    TraverseResponse.Builder response = TraverseResponse.newBuilder().setTruncated(isTruncated);
    Stream.of(keys.split(" "))
        .forEach(key -> response.addVerticesBuilder().setLabel("account").setKey(key));
    new TraversalChecker(
            new Operation(0, 1, request, response.build()),
            "P2",
            new ReadWindow(LOG, _ -> savedSequence, _ -> 3))
        .checkTraversal(request, response.build());
  }

  private static Change createPut(long sequence, String source, String target) {
    return Change.newBuilder()
        .setSequence(sequence)
        .setOperation(Change.Operation.PUT_OUT_EDGE)
        .setEdge(
            Edge.newBuilder()
                .setSource(createAccount(source))
                .setTarget(createAccount(target))
                .setTimestampMs(sequence))
        .setAfter(PropertyMap.getDefaultInstance())
        .build();
  }

  private static VertexId createAccount(String key) {
    return Elements.createVertexId("account", key);
  }
}
