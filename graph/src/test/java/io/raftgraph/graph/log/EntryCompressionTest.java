package io.raftgraph.graph.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Change.Operation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntryCompressionTest {
  @Test
  void compressedEntryExpandsToThePlainOne() {
    byte[] plain = createEntry(1_000, new byte[20]);
    byte[] compressed = EntryCompression.compress(plain);

    assertThat(compressed.length).isLessThan(plain.length / 2);
    assertThat(EntryCompression.toPlainPayload(compressed)).isEqualTo(plain);
    assertThat(EntryCompression.toPlainPayload(plain)).isSameAs(plain);
  }

  @Test
  void readerKeepsItsRecordsWhileTheThreadExpandsAnotherEntry() {
    byte[] plain = createEntry(100, new byte[20]);
    byte[] other = EntryCompression.compress(createEntry(200, new byte[7]));
    WireWriter block = new WireWriter().writeInt(-1).writeRaw(EntryCompression.compress(plain));
    EntryReader actual =
        new EntryReader().wrap(block.array(), Integer.BYTES, block.size() - Integer.BYTES);

    for (EntryReader expected = new EntryReader().wrap(plain); expected.nextChange(); ) {
      assertThat(actual.nextChange()).isTrue();
      EntryCompression.expand(Slice.of(other));
      assertThat(actual.sequence()).isEqualTo(expected.sequence());
      assertThat(actual.body()).isEqualTo(expected.body());
    }
    assertThat(actual.nextChange()).isFalse();
  }

  @Test
  void paddingLimitsTheRatio() {
    byte[] plain = createEntry(3, new byte[1 << 20]);
    byte[] compressed = EntryCompression.compress(plain);

    assertThat(compressed).hasSize(Math.ceilDiv(plain.length, 8));
    assertThat(EntryCompression.expand(Slice.of(compressed))).isEqualTo(Slice.of(plain));
  }

  @Test
  void incompressibleEntryStaysPlain() {
    byte[] value = new byte[100_000];
    new Random(1).nextBytes(value);
    EntryWriter entry = new EntryWriter().begin(1_000, 1);
    entry.beginRecord(HiddenRecord.SYSTEM_VALUE).writeRaw(value);
    entry.endRecord();
    byte[] plain = entry.buildPayload();

    assertThat(EntryCompression.compress(plain)).isSameAs(plain);
    assertThat(EntryCompression.pack(plain)).isSameAs(plain);
  }

  @ParameterizedTest
  @ValueSource(
      ints = {
        EntryFormat.HEADER_BYTES,
        EntryFormat.HEADER_BYTES + 3,
        EntryFormat.CONTENT_OFFSET - 1,
        EntryFormat.CONTENT_OFFSET
      })
  void wrongLengthOrFrameIsRefused(int offset) {
    byte[] compressed = EntryCompression.compress(createEntry(100, new byte[20]));
    compressed[offset]++;

    assertThatThrownBy(() -> EntryCompression.expand(Slice.of(compressed)))
        .isInstanceOf(MalformedDataException.class);
  }

  private static byte[] createEntry(int changeCount, byte[] value) {
    EntryWriter entry = new EntryWriter().begin(1_000, 1);
    ChangeView change = new ChangeView();
    change.operation = Operation.PUT_VERTEX;
    Property property =
        Property.newBuilder().setName("note").setStringValue(new String(value, UTF_8)).build();
    change.after.wrap(PropertyMap.newBuilder().addProperties(property).build().toByteArray());
    for (int index = 0; index < changeCount; index++) {
      change.source.wrap(
          VertexId.newBuilder().setLabel("account").setKey("a" + index).build().toByteArray());
      entry.appendChange(change);
    }
    return entry.buildPayload();
  }
}
