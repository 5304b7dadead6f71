package io.raftgraph.graph.traversal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.raftgraph.graph.store.PropertySource;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.PropertyMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PropertyFilterTest {
  /** {@code <1>} stands for an integer operand. The element has a = 1 and b = 2. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          property: "a" gte <1> lt <2> ne <3> exists: true                     | true
          property: "a" gte <1> lt <1>                                         | false
          property: "a" ne {string_value: "1"}                                 | true
          property: "a" lte {string_value: "1"}                                | false
          property: "c" ne <1>                                                 | false
          property: "c" exists: false                                          | true
          property: "a" in {}                                                  | false
          property: "a" in {values <2> values <1>} not {property: "b" eq <1>}  | true
          property: "a" eq <1> and {property: "b" gt <1> in {values <2>}}      | true
          property: "b" eq <2> or {filters {property: "c" eq <2>}}             | false
          or {filters {property: "a" in {}} filters {property: "b" eq <2>}}    | true
          and {property: "a" eq <1>} or {}                                     | false
          """)
  void combinedConditionsAndTheirNegationHaveOppositeResults(String text, boolean expected)
      throws TextFormat.ParseException {
    Filter filter =
        TextFormat.parse(text.replaceAll("<(\\d)>", "{integer_value: $1}"), Filter.class);
    PropertyMap.Builder properties = PropertyMap.newBuilder();
    properties.addPropertiesBuilder().setName("a").setIntegerValue(1);
    properties.addPropertiesBuilder().setName("b").setIntegerValue(2);
    Slice encoded = Slice.of(properties.build().toByteArray());
    PropertySource element = (name, reader) -> reader.wrap(encoded).find(name);

    assertThat(new PropertyFilter(filter).matches(element)).isEqualTo(expected);
    assertThat(new PropertyFilter(Filter.newBuilder().setNot(filter).build()).matches(element))
        .isEqualTo(!expected);
  }
}
