package io.raftgraph.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.Property;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EmptyStringsTest {
  @Test
  void absentPropertiesUseNoTemporarySpace() {
    int rowCount = 10_000;
    List<String> names = IntStream.range(0, 2000).mapToObj(index -> "field" + index).toList();
    long previousBytes = getMappedBytes();
    try (EmptyStrings emptyStrings = new EmptyStrings(names)) {
      for (int index = 0; index < rowCount; index++) {
        String name = names.get(index % names.size());
        emptyStrings.addRow(
            index, List.of(Property.newBuilder().setName(name).setStringValue("x").build()));
      }
      // One entry per row has 16 bytes, in a table that is at least 3/8 full.
      assertThat(getMappedBytes() - previousBytes).isLessThan(64L * rowCount);
    }
  }

  private static long getMappedBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(pool -> pool.getName().equals("mapped"))
        .findFirst()
        .orElseThrow()
        .getTotalCapacity();
  }
}
