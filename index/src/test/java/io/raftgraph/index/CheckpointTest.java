package io.raftgraph.index;

import static io.raftgraph.index.CheckpointFiles.PATH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.index.checkpoint.CheckpointLoader;
import io.raftgraph.storage.file.ChecksummedFileWriter;
import io.raftgraph.storage.file.ChunkTable;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem.OpenMode;
import io.raftgraph.storage.file.StorageFile;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class CheckpointTest {
  private static final int VERSION_OFFSET = 2 * Integer.BYTES;

  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedFileSystem files = new SimulatedFileSystem();
  private final ShardModel model = new ShardModel(2, ShardModel.createVertices(random, 100), 0, 1);
  private final TraversalIndex target = new TraversalIndex(TestLayouts.MIXED, 1, Long.MAX_VALUE);

  @BeforeEach
  void writeFile() {
    try (TraversalIndex source = new TraversalIndex(TestLayouts.MIXED, 1, Long.MAX_VALUE)) {
      PartWriter part = source.createPart(0);
      part.applyEntry(model.createEntry(8000));
      part.publish(17, null);
      CheckpointFiles.writePart(source, 0, files, () -> {});
    }
  }

  @AfterEach
  void closeIndex() {
    target.close();
  }

  @Test
  void anotherIndexLoadsTheSameContent() {
    CheckpointFiles.loadPart(target.createPart(0), files, null);

    try (IndexReader reader = target.createReader();
        CheckpointLoader loader = new CheckpointLoader(files, PATH)) {
      reader.begin();
      assertThat(reader.getAppliedIndex(0)).isEqualTo(17);
      assertThat(loader.getMetadata()).isEqualTo(CheckpointFiles.METADATA);
      assertThat(IndexContent.readPart(reader, 0))
          .isEqualTo(IndexContent.selectExpected(TestLayouts.MIXED, model.elements));
    }
  }

  @Test
  void fileMatchesOnlyItsLayoutAndShard() {
    try (CheckpointLoader loader = new CheckpointLoader(files, PATH);
        TraversalIndex otherLayout = new TraversalIndex(IndexLayout.EMPTY, 1, Long.MAX_VALUE);
        TraversalIndex moreShards = new TraversalIndex(TestLayouts.MIXED, 2, Long.MAX_VALUE)) {
      assertThat(loader.matches(target, 0)).isTrue();
      assertThat(loader.matches(target, 1)).isFalse();
      assertThat(loader.matches(moreShards, 0)).isFalse();
      assertThatThrownBy(() -> loader.loadItems(otherLayout.createPart(0), 1))
          .hasMessageContaining("another shard or layout");
    }
  }

  @Test
  void damageIsReportedAndLeaksNoVertex() {
    SimulatedFileSystem.Image intact = files.captureImage();
    int size = intact.files().get(PATH).length;
    for (int trial = 0; trial < 90; trial++) {
      files.restoreImage(intact);
      int offset = random.nextBoolean() ? random.nextInt(size) : size - 1 - random.nextInt(64);
      switch (trial % 3) {
        case 0 -> files.flipBit(PATH, (long) Byte.SIZE * offset + random.nextInt(Byte.SIZE));
        case 1 -> files.markUnreadable(PATH, offset);
        default -> {
          try (StorageFile file = files.open(PATH, OpenMode.WRITE)) {
            file.truncate(offset);
          }
        }
      }
      assertLoadFails("corrupt file");
    }
  }

  @Test
  void otherVersionIsRefused() {
    byte[] content = readContent();
    content[VERSION_OFFSET]++;
    writeContent(content);

    assertLoadFails("expected an index checkpoint of version");
  }

  @Test
  void fileThatWasCommittedEarlyIsRefused() {
    byte[] content = readContent();
    for (int length : new int[] {0, 3, content.length / 2, content.length - 1}) {
      writeContent(Arrays.copyOf(content, length));
      assertLoadFails("corrupt file");
    }
  }

  private void assertLoadFails(String expectedMessage) {
    PartWriter part = target.createPart(0);
    assertThatThrownBy(() -> CheckpointFiles.loadPart(part, files, null))
        .isInstanceOf(CorruptFileException.class)
        .hasMessageContaining(expectedMessage);
    part.drop();
    IndexContent.completeMaintenance(part);
    assertThat(part.isReleased()).isTrue();
    assertThat(target.getVertexCount()).isZero();
  }

  private byte[] readContent() {
    try (StorageFile file = files.open(PATH, OpenMode.READ)) {
      return file.readBuffer(0, (int) ChunkTable.read(PATH, file).getContentLength()).array();
    }
  }

  private void writeContent(byte[] content) {
    try (ChecksummedFileWriter output = new ChecksummedFileWriter(files, PATH, 4096)) {
      output.write(content);
      output.commit();
    }
  }
}
