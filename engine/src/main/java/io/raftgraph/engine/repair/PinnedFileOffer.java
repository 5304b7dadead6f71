package io.raftgraph.engine.repair;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A replica's answer about the checkpoint file of one pin.
 *
 * @param snapshot null if the replica has no such file
 * @param isPending whether the replica may still write that file, because its latest snapshot is
 *     older
 */
record PinnedFileOffer(int nodeId, Manifest.@Nullable SnapshotOffer snapshot, boolean isPending) {
  void write(WireWriter output) {
    Manifest.writeSnapshot(snapshot, output.writeVarint(nodeId).writeBoolean(isPending));
  }

  static PinnedFileOffer read(WireReader input) {
    int nodeId = input.readVarint32();
    boolean isPending = input.readBoolean();
    return new PinnedFileOffer(nodeId, Manifest.readSnapshot(input), isPending);
  }
}
