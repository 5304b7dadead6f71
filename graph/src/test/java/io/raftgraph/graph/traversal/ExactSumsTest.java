package io.raftgraph.graph.traversal;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.math.BigDecimal;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ExactSumsTest {
  @ParameterizedTest(name = "binary exponents up to {0}")
  @ValueSource(ints = {4, 70, 140, 1020})
  void mergedSumIsTheDoubleNearestToTheExactSum(int maxExponent) {
    Random random = new Random(maxExponent);
    for (int round = 0; round < 500; round++) {
      ExactSums sums = new ExactSums();
      long[] state = new long[2 * ExactSums.SLOT_COUNT];
      long integer = random.nextLong() >> random.nextInt(Long.SIZE);
      ExactSums.addInteger(state, 0, integer);
      BigDecimal expected = BigDecimal.valueOf(integer);
      for (int count = 0; count < 20; count++) {
        double value =
            Math.scalb(random.nextDouble(-1, 1), random.nextInt(-maxExponent, maxExponent));
        sums.addDouble(state, random.nextInt(2) * ExactSums.SLOT_COUNT, value);
        if (random.nextInt(4) == 0) {
          expected = expected.add(new BigDecimal(value));
        } else {
          sums.addDouble(state, random.nextInt(2) * ExactSums.SLOT_COUNT, -value);
        }
      }
      WireWriter partial = new WireWriter();
      sums.writePartial(state, ExactSums.SLOT_COUNT, partial);
      sums.mergePartial(state, 0, new WireReader(partial.toByteArray()));

      assertThat(sums.getDouble(state, 0)).isEqualTo(Double.parseDouble(expected.toString()));
    }
  }
}
