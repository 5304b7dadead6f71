package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.EdgeDirection.OUT;
import static io.raftgraph.graph.store.StoreFixtures.encodeAccount;
import static io.raftgraph.graph.store.StoreFixtures.encodeProperty;
import static io.raftgraph.graph.store.StoreFixtures.openSnapshot;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.protocol.wire.MalformedDataException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SnapshotTest {
  private static final Slice LABEL = Slice.of("transfer");

  @Test
  void sectionsAreReadByName() {
    byte[] outcomes = new byte[200_000];
    new Random(1).nextBytes(outcomes);
    Snapshot snapshot =
        openSnapshot(
            createContent(Map.of("outcomes", output -> output.write(outcomes), "empty", _ -> {})));
    assertThat(snapshot.getSection("outcomes").toArray(ValueLayout.JAVA_BYTE)).isEqualTo(outcomes);
    assertThat(snapshot.getSection("empty").byteSize()).isZero();
    assertThat(snapshot.getSection("absent")).isNull();
  }

  @Test
  void contentIsUnmappedWithTheLastReference() {
    AtomicInteger unmapCount = new AtomicInteger();
    Snapshot snapshot =
        Snapshot.open(MemorySegment.ofArray(createContent(Map.of())), unmapCount::incrementAndGet);
    GraphStore store = new GraphStore(snapshot);
    FrozenGraph frozen = store.freeze();
    snapshot.release();
    store.close();
    assertThat(unmapCount).hasValue(0);
    frozen.close();
    assertThat(unmapCount).hasValue(1);
    assertThatThrownBy(snapshot::retain).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void unknownFormatIsRefused() {
    byte[] content = createContent(Map.of());
    content[content.length - 2 * Integer.BYTES] = 99;
    assertThatThrownBy(() -> openSnapshot(content)).hasMessageContaining("format 99");
  }

  @Test
  void truncatedContentIsRefused() {
    byte[] content = createContent(Map.of());
    for (int length = 0; length < content.length; length += 7) {
      byte[] truncated = Arrays.copyOf(content, length);
      assertThatThrownBy(() -> openSnapshot(truncated)).isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void readsOfDamagedContentEndOrRaiseADecodingError() {
    byte[] original = createContent(Map.of());
    int errorCount = 0;
    for (int seed = 0; seed < 1000 * Integer.getInteger("store.seeds", 8); seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      byte[] content = original.clone();
      int offset = random.nextInt(content.length);
      for (int end = Math.min(content.length, offset + random.nextInt(1, 10));
          offset < end;
          offset++) {
        content[offset] = (byte) (seed % 3 == 0 ? 0xFF : random.nextInt());
      }
      try {
        readAllRows(openSnapshot(content));
      } catch (MalformedDataException | IndexOutOfBoundsException _) {
        errorCount++;
      } catch (RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(errorCount).isPositive();
  }

  private static void readAllRows(Snapshot snapshot) {
    EdgeCursor edges = new EdgeCursor();
    for (int index = 0; index < 70; index += 3) {
      edges.find(snapshot, encodeAccount(0), OUT, LABEL, encodeAccount(index), new Slice());
      edges.open(snapshot, encodeAccount(0), OUT, LABEL, 0, index).next();
    }
    GraphDigest.compute(snapshot);
  }

  /** Returns a snapshot with one indexed list and ten short ones. */
  private static byte[] createContent(Map<String, SnapshotSection> sections) {
    try (GraphStore store = new GraphStore()) {
      for (int index = 0; index < 80; index++) {
        Slice vertex = encodeAccount(index < 70 ? 0 : index);
        store.putVertex(vertex, 1, encodeProperty("name", "n"));
        store.insertEdge(
            vertex,
            OUT,
            LABEL,
            encodeAccount(index),
            new Slice(),
            index,
            1,
            encodeProperty("currency", "EUR"));
      }
      try (FrozenGraph frozen = store.freeze()) {
        return StoreFixtures.writeSnapshot(frozen, sections, Long.MAX_VALUE);
      }
    }
  }
}
