package io.raftgraph.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkloadTest {
  private final DataSet dataSet = new DataSet(3, 0.005);
  private final Workload workload = new Workload(dataSet);

  @Test
  void dataSetHasTheSpecifiedSize() {
    assertThat(Arrays.stream(VertexLabel.values()).mapToInt(dataSet::getVertexCount))
        .containsExactly(100_000, 60_000, 38_000, 2_000);
    assertThat(
            Arrays.stream(EdgeLabel.values())
                .mapToInt(
                    label ->
                        dataSet.getFirstEdge(
                            label, dataSet.getVertexCount(label.getSourceLabel()))))
        .containsExactly(1_650_000, 900_000, 390_000, 60_000);
  }

  @Test
  void degreesFollowTheZipfExponents() {
    int[] merchantDegrees = new int[dataSet.getVertexCount(VertexLabel.MERCHANT)];
    IntStream.range(0, dataSet.getEdgeCount(EdgeLabel.PAID))
        .forEach(edge -> merchantDegrees[dataSet.getTarget(EdgeLabel.PAID, edge)]++);

    assertThat((double) merchantDegrees[9] / merchantDegrees[99])
        .isCloseTo(Math.pow(10, 0.99), withinPercentage(7));
    assertThat(
            (double) dataSet.getDegree(EdgeLabel.PAID, 9) / dataSet.getDegree(EdgeLabel.PAID, 99))
        .isCloseTo(Math.pow(10, 0.8), withinPercentage(1));
  }

  @Test
  void writesHaveTheSpecifiedMix() {
    Map<String, Long> counts =
        IntStream.range(0, 10_000)
            .mapToObj(workload::getWrite)
            .collect(
                Collectors.groupingBy(
                    write ->
                        write instanceof PaymentWrite.NewEdge(GeneratedEdge edge)
                            ? edge.label().getText()
                            : write.getClass().getSimpleName(),
                    Collectors.counting()));

    assertThat(counts)
        .isEqualTo(
            Map.of(
                "paid",
                5500L,
                "transfer",
                2000L,
                "DeviceUse",
                1500L,
                "RiskUpdate",
                700L,
                "EdgeDeletion",
                300L));
  }

  @Test
  void fivePercentOfTimestampsAreLate() {
    long lateCount =
        IntStream.range(0, 100_000)
            .filter(
                payment ->
                    workload.getWrite(payment) instanceof PaymentWrite.NewEdge(GeneratedEdge edge)
                        && edge.timestampMs() < DataSet.END_TIME_MS)
            .count();

    assertThat(lateCount).isCloseTo(3750, withinPercentage(5));
  }

  @Test
  void hottestCardChangesDuringARun() {
    assertThat(findHottestCard(0)).isNotEqualTo(findHottestCard(100_000));
  }

  @Test
  void paymentsDependOnlyOnTheSeed() {
    assertThat(new Workload(new DataSet(3, 0.005)).getWrite(12_345))
        .isEqualTo(workload.getWrite(12_345));
    assertThat(new Workload(new DataSet(4, 0.005)).getWrite(12_345))
        .isNotEqualTo(workload.getWrite(12_345));
  }

  @Test
  void productionKeysHaveTheirSyntaxAndSortAsTheirValues() {
    Keys keys = new DataSet(3, 0.0001, Variant.PRODUCTION).getKeys();
    assertThat(UUID.fromString(keys.formatVertexKey(VertexLabel.CARD, 7)))
        .matches(key -> key.version() == 4 && key.variant() == 2);
    assertThat(keys.getEdgeFormat(EdgeLabel.PAID).formatKey(-1)).matches("pi_[0-9A-Za-z]{24}");
    List<Long> values = new Random(1).longs(1000).boxed().sorted(Long::compareUnsigned).toList();
    for (KeyFormat format : KeyFormat.values()) {
      assertThat(
              values.stream()
                  .map(format::formatKey)
                  .sorted()
                  .map(text -> KeyFormat.parseKey(text.getBytes(UTF_8), 0, text.length()))
                  .toList())
          .isEqualTo(values);
    }
  }

  @Test
  void onePercentOfProductionTransfersCloseARing() {
    Workload production = new Workload(new DataSet(3, 0.05, Variant.PRODUCTION));
    // Only every fifth block has ring hops, which keeps accidental rings rare in this sample.
    List<GeneratedEdge> transfers =
        IntStream.range(0, 60_000)
            .filter(payment -> payment % 500 < 100)
            .mapToObj(production::getWrite)
            .filter(PaymentWrite.NewEdge.class::isInstance)
            .map(write -> ((PaymentWrite.NewEdge) write).edge())
            .filter(edge -> edge.label() == EdgeLabel.TRANSFER)
            .toList();
    Map<Integer, List<GeneratedEdge>> bySource =
        transfers.stream().collect(Collectors.groupingBy(GeneratedEdge::source));
    Function<GeneratedEdge, Stream<GeneratedEdge>> getNextHops =
        edge ->
            bySource.getOrDefault(edge.target(), List.of()).stream()
                .filter(next -> next.id() > edge.id());

    long closingCount =
        transfers.stream()
            .flatMap(
                first ->
                    Stream.concat(
                            getNextHops.apply(first), getNextHops.apply(first).flatMap(getNextHops))
                        .filter(last -> last.target() == first.source()))
            .distinct()
            .count();

    // The payments from 10,000 on, when the first ring closes, have 10,000 transfers.
    assertThat(closingCount).isBetween(100L, 110L);
  }

  private int findHottestCard(int firstPayment) {
    Map<Integer, Long> counts =
        IntStream.range(firstPayment, firstPayment + 20_000)
            .mapToObj(workload::getRiskCheck)
            .collect(Collectors.groupingBy(RiskCheck::card, Collectors.counting()));
    return Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
  }
}
