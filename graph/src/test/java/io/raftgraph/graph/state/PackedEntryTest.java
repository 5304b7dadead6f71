package io.raftgraph.graph.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryCompression;
import io.raftgraph.graph.log.EntryWriter;
import io.raftgraph.graph.log.HiddenRecord;
import io.raftgraph.graph.log.Origins;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.VertexId;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackedEntryTest {
  private static final int SHARD_COUNT = 3;

  private final Random random = new Random(1);
  private Slice origin = new Slice();
  private int nameCount;
  private int maxLabelLength;

  /** 20,000 names fill the dictionaries of the store, and 6,000 changes fill that of an entry. */
  @ParameterizedTest
  @CsvSource({
    "3, 10, 50, true",
    "200, 110, 300, true",
    "20000, 10, 500, true",
    "20000, 10, 6000, false",
    "40, 250, 300, false"
  })
  void allFormsOfAnEntryGiveTheSameChangesAndSnapshot(
      int nameCount, int maxLabelLength, int changesPerEntry, boolean isPacked) throws IOException {
    this.nameCount = nameCount;
    this.maxLabelLength = maxLabelLength;
    try (ShardState expected = new ShardState(0, SHARD_COUNT);
        ShardState actual = new ShardState(0, SHARD_COUNT)) {
      for (int index = 1; index <= 12_000 / changesPerEntry; index++) {
        byte[] plain = createEntry(expected.getNextSequence(), changesPerEntry);
        byte[] packed = EntryCompression.pack(plain);
        byte[] compressed = EntryCompression.compress(plain);

        assertThat(packed.length < plain.length).isEqualTo(isPacked);
        assertThat(compressed.length).isLessThan(packed.length);
        assertThat(EntryCompression.toPlainPayload(packed)).isEqualTo(plain);
        assertThat(EntryCompression.toPlainPayload(compressed)).isEqualTo(plain);
        expected.apply(index, plain);
        actual.apply(index, index % 2 == 0 ? packed : compressed);
      }
      assertThat(TestShard.writeSnapshot(actual)).isEqualTo(TestShard.writeSnapshot(expected));
    }
  }

  private byte[] createEntry(long firstSequence, int changeCount) {
    EntryWriter entry = new EntryWriter().begin(firstSequence, firstSequence);
    for (int count = 0; count < changeCount; count++) {
      entry.appendChange(createChange(entry.nextSequence()));
      if (random.nextInt(50) == 0) {
        SystemValueUpdate.of("key", entry.nextSequence(), new byte[random.nextInt(300)])
            .encode(entry.beginRecord(HiddenRecord.SYSTEM_VALUE));
        entry.endRecord();
      }
    }
    return entry.buildPayload();
  }

  private ChangeView createChange(long sequence) {
    ChangeView change = new ChangeView();
    change.operation = Change.Operation.forNumber(random.nextInt(1, 7));
    change.cause = Change.Cause.forNumber(random.nextInt(4));
    change.hasBefore = random.nextBoolean();
    change.source.wrap(createVertex());
    change.target.wrap(createVertex());
    change.label.wrap(Slice.of(createName(maxLabelLength)));
    // An edge without a before-image must be new.
    change.key.wrap(Slice.of(change.hasBefore ? "" : createText() + sequence));
    change.timestampMs = random.nextLong() >> random.nextInt(Long.SIZE);
    change.hasBeforeTimestamp =
        change.operation == Change.Operation.PUT_OUT_EDGE && change.hasBefore && sequence % 2 == 0;
    change.beforeTimestampMs = sequence % 3 - 1;
    change.edgeVersion = change.isInEdge() ? random.nextLong(1, Long.MAX_VALUE) : sequence;
    change.before.wrap(createProperties());
    change.after.wrap(createProperties());
    if (random.nextInt(4) == 0) {
      origin = Origins.encode(random.nextBoolean() ? "" : createName(150), Slice.of(createText()));
    }
    change.origin.wrap(origin);
    return change;
  }

  private byte[] createVertex() {
    return VertexId.newBuilder()
        .setLabel(createName(maxLabelLength))
        .setKey("k" + createText())
        .build()
        .toByteArray();
  }

  private byte[] createProperties() {
    PropertyMap.Builder properties = PropertyMap.newBuilder();
    for (int count = random.nextInt(4); count > 0; count--) {
      Property.Builder property = Property.newBuilder().setName(createName(150));
      properties.addProperties(
          switch (random.nextInt(3)) {
            case 0 -> property.setStringValue(createText());
            case 1 -> property.setIntegerValue(random.nextLong() >> random.nextInt(Long.SIZE));
            default -> property.setDoubleValue(random.nextDouble());
          });
    }
    return properties.build().toByteArray();
  }

  /** Labels and property names come from one set, so that a symbol has several roles. */
  private String createName(int maxLength) {
    int number = random.nextInt(nameCount);
    return number + "n".repeat(number * 7 % (maxLength - 5));
  }

  private String createText() {
    return "t".repeat(random.nextInt(random.nextInt(10) == 0 ? 300 : 20));
  }
}
