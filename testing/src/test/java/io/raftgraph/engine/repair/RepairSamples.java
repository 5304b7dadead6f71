package io.raftgraph.engine.repair;

import io.raftgraph.storage.file.ChunkTable;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.SmallFiles;
import io.raftgraph.storage.file.StorageFile;
import io.raftgraph.storage.segment.LogPosition;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import io.raftgraph.testing.upgrade.Samples;
import java.nio.ByteBuffer;
import java.util.List;

/** See {@link Samples}. */
public final class RepairSamples {
  private RepairSamples() {}

  public static void addTo(Samples samples) {
    SimulatedFileSystem files = new SimulatedFileSystem();
    SmallFiles.write(files, "file", new byte[] {1, 2, 3});
    Manifest.SnapshotOffer offer;
    try (StorageFile file = files.open("file", FileSystem.OpenMode.READ)) {
      offer = new Manifest.SnapshotOffer(createPosition(210), ChunkTable.read("file", file));
    }
    samples.add(
        "Manifest",
        new Manifest(
                2,
                true,
                201,
                createPosition(220),
                createPosition(230),
                List.of(createPosition(240)),
                offer,
                202,
                false,
                List.of(createPosition(250)))
            ::write);
    samples.add("PinnedFileOffer", new PinnedFileOffer(2, offer, true)::write);
    samples.add("PinnedFileOffer without a file", new PinnedFileOffer(2, null, false)::write);
    samples.add("ChunkReply", ChunkReply.of(new byte[] {1, 2, 3}, false)::write);
    samples.add(
        "ChunkReply compressed", new ChunkReply(ByteBuffer.allocate(9), new byte[] {4, 5})::write);
  }

  private static LogPosition createPosition(long index) {
    return new LogPosition(index, index + 1, index + 2, index + 3);
  }
}
