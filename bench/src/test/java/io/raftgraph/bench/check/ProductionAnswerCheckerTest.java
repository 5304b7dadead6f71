package io.raftgraph.bench.check;

import com.google.protobuf.Message;
import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.bench.workload.Variant;
import io.raftgraph.protocol.v1.TraverseResponse;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ProductionAnswerCheckerTest extends AnswerCheckerTest {
  @Override
  Variant getVariant() {
    return Variant.PRODUCTION;
  }

  @ParameterizedTest
  @MethodSource("listAccountFaults")
  void rejectsEveryAlteredAccount(BiFunction<RiskQuery, Message, Message> fault) {
    rejectsEveryAlteredAnswer(fault);
  }

  static Stream<Named<BiFunction<RiskQuery, Message, Message>>> listAccountFaults() {
    Predicate<TraverseResponse.Builder> hasRisks =
        answer -> answer.getVerticesCount() > 0 && answer.getVertices(0).hasProperties();
    return Stream.of(
        alterTraversal("missing account", hasRisks, answer -> answer.removeVertices(0)),
        alterTraversal(
            "wrong risk",
            hasRisks,
            answer ->
                answer
                    .getVerticesBuilder(0)
                    .getPropertiesBuilder()
                    .getPropertiesBuilder(0)
                    .setIntegerValue(4)),
        alterTraversal(
            "missing risk", hasRisks, answer -> answer.getVerticesBuilder(0).clearProperties()),
        alterTraversal(
            "truncation", hasRisks, answer -> answer.setTruncated(!answer.getTruncated())),
        alterTraversal(
            "end of a UUID",
            hasRisks,
            answer ->
                answer
                    .getVerticesBuilder(0)
                    .setKey(answer.getVertices(0).getKey().substring(0, 28) + "00000000")),
        alterTraversal(
            "end of a payment id",
            answer -> answer.getEdgesCount() > 0,
            answer ->
                answer
                    .getEdgesBuilder(0)
                    .setKey(answer.getEdges(0).getKey().substring(0, 26) + "_")));
  }
}
