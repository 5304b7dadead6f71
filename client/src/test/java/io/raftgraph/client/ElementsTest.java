package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.protocol.v1.Property;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ElementsTest {
  @Test
  void convertsEveryPropertyTypeInBothDirections() {
    Map<String, Object> values =
        Map.of(
            "text",
            "a",
            "integer",
            Long.MIN_VALUE,
            "double",
            0.5,
            "flag",
            false,
            "list",
            List.of(0L, "", false, 1.5));

    assertThat(Elements.toMap(Elements.createProperties(values))).isEqualTo(values);
  }

  @Test
  void nullBecomesAPropertyWithoutAValue() {
    assertThat(Elements.createProperty("risk", null).getKindCase())
        .isEqualTo(Property.KindCase.KIND_NOT_SET);
  }

  @Test
  void refusesAnUnsupportedType() {
    assertThatThrownBy(() -> Elements.createProperty("time", Instant.EPOCH))
        .hasMessageContaining("java.time.Instant");
  }
}
