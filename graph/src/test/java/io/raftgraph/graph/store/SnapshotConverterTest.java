package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.StoreFixtures.createVertexId;
import static io.raftgraph.graph.store.StoreFixtures.encodeAccount;
import static io.raftgraph.graph.store.StoreFixtures.encodeMessage;
import static io.raftgraph.graph.store.StoreFixtures.encodeProperty;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.storage.file.ChecksummedFileWriter;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.SmallFiles;
import io.raftgraph.storage.file.StorageFile;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotConverterTest {
  private static final String PATH = "snapshot";
  private static final List<String> FORMAT_4_KEYS =
      List.of("", "9f86d081884c7d65", "ch_3NxQ-7", "ana@example.com", "clé", "k".repeat(130));

  /** The keys whose stored form differs between formats 7 and 8. */
  private static final List<String> FORMAT_7_KEYS =
      List.of(
          "123e4567-e89b-42d3-a456-426614174000",
          "é".repeat(20),
          "pay:123E4567-E89B-42D3-A456-426614174000",
          "k".repeat(70),
          "123e4567-e89b-42d3-a456-4266141740",
          "é".repeat(15) + "k");

  private final SimulatedFileSystem disk = new SimulatedFileSystem();

  /** Each resource is the expected content, from the released writer of its format. */
  @ParameterizedTest(name = "format {0}")
  @ValueSource(ints = {1, 2, 4, 7})
  void convertedFileEqualsACheckpointOfTheSameState(int format) throws IOException {
    SmallFiles.write(disk, PATH, readResource(format));

    SnapshotConverter.convertFile(disk, PATH);

    assertThat(SmallFiles.read(disk, PATH))
        .isEqualTo(
            switch (format) {
              case 4 -> createVariedContent(FORMAT_4_KEYS);
              case 7 -> createVariedContent(FORMAT_7_KEYS);
              default -> SnapshotTest.createContent(Map.of());
            });
  }

  @ParameterizedTest(name = "format {0}")
  @ValueSource(ints = {1, 2, 4, 7})
  void damagedFileIsNotConverted(int format) throws IOException {
    byte[] content = readResource(format);
    SmallFiles.write(disk, PATH, content);
    try (StorageFile file = disk.open(PATH, FileSystem.OpenMode.WRITE)) {
      file.write(500, ByteBuffer.wrap(new byte[] {(byte) (content[500] ^ 1)}));
    }

    assertThatThrownBy(() -> SnapshotConverter.convertFile(disk, PATH))
        .isInstanceOf(CorruptFileException.class);
    assertThat(disk.exists(PATH + ChecksummedFileWriter.TEMPORARY_SUFFIX)).isFalse();
  }

  @Test
  void earlierFormatDoesNotOpenWithoutConversion() {
    assertThatThrownBy(() -> StoreFixtures.openSnapshot(readResource(4)))
        .hasMessageContaining("format 4 must be converted");
  }

  private static byte[] readResource(int format) throws IOException {
    try (InputStream resource =
        SnapshotConverterTest.class.getResourceAsStream("snapshot-format-" + format + ".bin")) {
      return resource.readAllBytes();
    }
  }

  /** Returns a snapshot with sections, each form of key, and lists after an indexed one. */
  private static byte[] createVariedContent(List<String> keys) {
    try (GraphStore store = new GraphStore()) {
      store.getMutations().putVertex(encodeAccount("isolated"), 1, encodeProperty("name", "n"));
      for (int index = 0; index < 90; index++) {
        store
            .getMutations()
            .insertEdge(
                encodeAccount(index < 85 ? 0 : index),
                index < 80 ? EdgeDirection.OUT : EdgeDirection.IN,
                Slice.of(index < 70 ? "transfer" : "owns"),
                encodeMessage(
                    createVertexId(
                        index == 9 ? "L".repeat(129) : "card", keys.get(index % 5) + index)),
                Slice.of(keys.get(index < 12 ? index % 6 : index % 4)),
                1_700_000_000_000L + index / 4,
                index + 2,
                encodeProperty("currency", "EUR"));
      }
      try (FrozenGraph frozen = store.freeze()) {
        return StoreFixtures.writeSnapshot(
            frozen,
            Map.of("state", output -> output.write(new byte[] {1, 2, 3}), "empty", _ -> {}),
            Long.MAX_VALUE);
      }
    }
  }
}
