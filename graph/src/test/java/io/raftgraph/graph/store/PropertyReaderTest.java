package io.raftgraph.graph.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.v1.ValueList;
import org.junit.jupiter.api.Test;

class PropertyReaderTest {
  @Test
  void findsEachKindOfValueInAnyOrder() {
    ValueList list =
        ValueList.newBuilder().addValues(Value.newBuilder().setIntegerValue(1)).build();
    PropertyMap.Builder map = PropertyMap.newBuilder();
    map.addPropertiesBuilder().setName("a").setIntegerValue(Long.MIN_VALUE);
    map.addPropertiesBuilder().setName("b").setDoubleValue(-1.5);
    map.addPropertiesBuilder().setName("c").setBooleanValue(true);
    map.addPropertiesBuilder().setName("d").setStringValue("é");
    map.addPropertiesBuilder().setName("e").setListValue(list);
    PropertyReader reader = new PropertyReader().wrap(StoreFixtures.encodeMessage(map.build()));

    assertThat(findProperty(reader, "e").bytesValue()).isEqualTo(StoreFixtures.encodeMessage(list));
    assertThat(reader.kind()).isEqualTo(Property.KindCase.LIST_VALUE);
    assertThat(findProperty(reader, "d").bytesValue().toUtf8String()).isEqualTo("é");
    assertThat(findProperty(reader, "c").booleanValue()).isTrue();
    assertThat(findProperty(reader, "b").doubleValue()).isEqualTo(-1.5);
    assertThat(findProperty(reader, "a").integerValue()).isEqualTo(Long.MIN_VALUE);
    assertThat(reader.find(Slice.of("f"))).isFalse();
  }

  private static PropertyReader findProperty(PropertyReader reader, String name) {
    assertThat(reader.find(Slice.of(name))).isTrue();
    return reader;
  }
}
