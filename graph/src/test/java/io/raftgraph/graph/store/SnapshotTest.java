package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.EdgeDirection.OUT;
import static io.raftgraph.graph.store.StoreFixtures.encodeAccount;
import static io.raftgraph.graph.store.StoreFixtures.encodeProperty;
import static io.raftgraph.graph.store.StoreFixtures.openSnapshot;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.graph.memory.PageCache;
import io.raftgraph.storage.file.ChecksummedFile;
import io.raftgraph.storage.file.ChecksummedFileWriter;
import io.raftgraph.storage.file.CorruptFileException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SnapshotTest {
  private static final Slice LABEL = Slice.of("transfer");

  @Test
  void sectionsAreReadByName() {
    byte[] outcomes = new byte[200_000];
    new Random(1).nextBytes(outcomes);
    Snapshot snapshot =
        openSnapshot(
            createContent(Map.of("outcomes", output -> output.write(outcomes), "empty", _ -> {})));
    assertThat(snapshot.readSection("outcomes")).isEqualTo(outcomes);
    assertThat(snapshot.openSection("outcomes")).hasBinaryContent(outcomes);
    assertThat(snapshot.readSection("empty")).isEmpty();
    assertThatThrownBy(() -> snapshot.readSection("absent")).hasMessageContaining("no section");
  }

  @Test
  void contentIsUnmappedWithTheLastReference() {
    AtomicInteger unmapCount = new AtomicInteger();
    Snapshot snapshot =
        Snapshot.open(
            StoreFixtures.createFile(createContent(Map.of())), unmapCount::incrementAndGet);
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
      assertThatThrownBy(() -> openSnapshot(truncated)).isInstanceOf(CorruptFileException.class);
    }
  }

  @Test
  void damageAfterOpeningNeverChangesAResult() {
    ChecksummedFile file = StoreFixtures.createFile(createContent(Map.of()));
    Snapshot snapshot = Snapshot.open(file, () -> {});
    List<Object> expected = readAllRows(snapshot);
    assertThat(snapshot.getCorruption()).isNull();
    int errorCount = 0;
    for (int offset = 0; offset < file.content().byteSize(); offset++) {
      flipBit(file, offset);
      try {
        assertThat(readAllRows(snapshot)).isEqualTo(expected);
      } catch (CorruptFileException _) {
        errorCount++;
      }
      flipBit(file, offset);
    }
    assertThat(errorCount).isGreaterThan((int) snapshot.footer.tableOffset());
    assertThat(snapshot.getCorruption()).isNotNull();
  }

  @Test
  void damageBeforeOpeningNeverChangesAResult() {
    ChecksummedFile file = StoreFixtures.createFile(createContent(Map.of()));
    List<Object> expected = readAllRows(Snapshot.open(file, () -> {}));
    for (int offset = 0; offset < file.content().byteSize(); offset++) {
      flipBit(file, offset);
      try {
        assertThat(readAllRows(Snapshot.open(file, () -> {}))).isEqualTo(expected);
      } catch (CorruptFileException e) {
        assertThat(e.getPath()).isEqualTo(file.path());
      }
      flipBit(file, offset);
    }
  }

  @Test
  void preloadFindsDamageInAChunkThatTheKernelHasReadAhead() {
    int chunkBytes = ChecksummedFileWriter.DEFAULT_CHUNK_SIZE;
    ChecksummedFile file =
        StoreFixtures.createFile(
            createContent(Map.of("section", output -> output.write(new byte[3 * chunkBytes]))));
    flipBit(file, 2 * chunkBytes);
    Snapshot snapshot = Snapshot.open(file, new FirstPageMissing(), Runnable::run, () -> {});

    snapshot.startPreload(file.table(), Runnable::run);

    assertThat(snapshot.getCorruption()).isNotNull();
  }

  /** What a scan sees when its first page fault has read the following chunks. */
  private static final class FirstPageMissing implements PageCache {
    @Override
    public boolean isPartial() {
      return false;
    }

    @Override
    public boolean containsRange(MemorySegment file, long offset, long length) {
      return offset > 0;
    }

    @Override
    public void requestRange(MemorySegment file, long offset, long length) {}

    @Override
    public void loadRange(MemorySegment file, long offset, long length) {}
  }

  @Test
  void checkpointDoesNotCopyDamage() {
    ChecksummedFile file = StoreFixtures.createFile(createContent(Map.of()));
    try (GraphStore store = new GraphStore(Snapshot.open(file, () -> {}))) {
      flipBit(file, 500);
      assertThatThrownBy(() -> StoreFixtures.takeCheckpoint(store))
          .isInstanceOf(CorruptFileException.class);
    }
  }

  @Test
  void lastUnitMayHaveAnySize() {
    for (int length = 0; length <= SnapshotContent.UNIT_BYTES; length++) {
      byte[] section = new byte[length];
      Snapshot snapshot =
          openSnapshot(createContent(Map.of("section", output -> output.write(section))));
      assertThat(snapshot.readSection("section")).isEqualTo(section);
    }
  }

  private static void flipBit(ChecksummedFile file, int offset) {
    byte value = file.content().get(ValueLayout.JAVA_BYTE, offset);
    file.content().set(ValueLayout.JAVA_BYTE, offset, (byte) (value ^ (1 << (offset % Byte.SIZE))));
  }

  private static List<Object> readAllRows(Snapshot snapshot) {
    List<Object> results = new ArrayList<>();
    EdgeCursor edges = new EdgeCursor();
    for (int index = 0; index < 70; index += 3) {
      results.add(
          edges.find(snapshot, encodeAccount(0), OUT, LABEL, encodeAccount(index), new Slice()));
      results.add(
          edges.open(snapshot, encodeAccount(0), OUT, LABEL, 0, index).next()
              ? edges.timestampMs()
              : -1);
    }
    results.add(GraphDigest.compute(snapshot));
    return results;
  }

  /** Returns a snapshot with one indexed list and ten short ones. */
  static byte[] createContent(Map<String, SnapshotSection> sections) {
    try (GraphStore store = new GraphStore()) {
      for (int index = 0; index < 80; index++) {
        Slice vertex = encodeAccount(index < 70 ? 0 : index);
        store.getMutations().putVertex(vertex, 1, encodeProperty("name", "n"));
        store
            .getMutations()
            .insertEdge(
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
