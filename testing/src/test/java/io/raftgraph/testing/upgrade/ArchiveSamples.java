package io.raftgraph.testing.upgrade;

import io.raftgraph.bulk.archive.ArchiveFormat;
import io.raftgraph.engine.archive.proto.ArchivedSnapshot;
import io.raftgraph.engine.archive.proto.Chain;
import io.raftgraph.protocol.v1.LogPoint;

/** The keys of an archive, and the encoding of its objects. */
final class ArchiveSamples {
  private ArchiveSamples() {}

  static void addTo(Samples samples) {
    Chain chain = Chain.newBuilder().setNumber(401).setId(402).build();
    ArchivedSnapshot snapshot =
        ArchivedSnapshot.newBuilder()
            .setShard(3)
            .setHash(407)
            .setPosition(LogPoint.newBuilder().setIndex(404))
            .build();
    samples.add("ArchiveFormat object", ArchiveFormat.encodeObject(chain));
    samples.add(
        "ArchiveFormat manifest key",
        output -> output.writeString(ArchiveFormat.getManifestKey(405)));
    samples.add(
        "ArchiveFormat increment key",
        output -> output.writeString(ArchiveFormat.getIncrementKey(chain, 4006)));
    samples.add(
        "ArchiveFormat snapshot key",
        output -> output.writeString(ArchiveFormat.getSnapshotKey(chain, snapshot)));
  }
}
