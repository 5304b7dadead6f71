package io.raftgraph.graph.traversal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Filter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class IntegerRangeTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          gte {integer_value: 5}                                    | 5                    | 9223372036854775807
          gt {integer_value: 5} lt {integer_value: 9}               | 6                    | 8
          eq {integer_value: -9223372036854775808}                  | -9223372036854775808 | -9223372036854775808
          in {values {integer_value: 3} values {integer_value: 2}}  | 2                    | 3
          lt {integer_value: 9} not {property: 'x' lte {integer_value: 0}} | 1             | 8
          """)
  void filterOfConsecutiveIntegersHasARange(String conditions, long min, long max)
      throws Exception {
    assertThat(findRange(conditions)).isEqualTo(new IntegerRange(Slice.of("x"), min, max));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ne {integer_value: 5}",
        "gt {integer_value: 9223372036854775807}",
        "gte {double_value: 5}",
        "exists: true",
        "in {values {integer_value: 1} values {integer_value: 4}}",
        "gte {integer_value: 5} and {property: 'y' lt {integer_value: 9}}"
      })
  void otherFilterHasNoRange(String conditions) throws Exception {
    assertThat(findRange(conditions)).isNull();
  }

  private static IntegerRange findRange(String conditions) throws Exception {
    return new PropertyFilter(TextFormat.parse("property: 'x' " + conditions, Filter.class))
        .findIntegerRange();
  }
}
