package io.raftgraph.graph.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PackedArraysTest {
  @Test
  void elementsOfEveryWidthRoundTrip() throws IOException {
    Random random = new Random(1);
    for (int widthBits = 1; widthBits <= 56; widthBits++) {
      for (int elementCount : new int[] {1, 64, 131}) {
        assertRoundTrip(random.longs(elementCount, 0, 1L << widthBits).toArray(), widthBits);
      }
    }
  }

  private static void assertRoundTrip(long[] elements, int widthBits) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    SnapshotOutput output = new SnapshotOutput(file);
    PackedArrays.writeArray(elements.length, widthBits, index -> elements[index], output);
    assertThat(output.getPosition())
        .isEqualTo(PackedArrays.getSizeBytes(elements.length, widthBits));
    output.buffer.writeLong(-1);
    output.finishContent();
    SnapshotContent content = SnapshotContent.open(StoreFixtures.createFile(file.toByteArray()));
    SnapshotWindow window = new SnapshotWindow();
    long[] actual = new long[elements.length];
    Arrays.setAll(actual, index -> PackedArrays.readElement(content, window, 0, index, widthBits));
    assertThat(actual).isEqualTo(elements);
  }
}
