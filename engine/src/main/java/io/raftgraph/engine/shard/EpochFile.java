package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.SmallFiles;
import java.io.UncheckedIOException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a leader term of each overridden shard, so that {@link EpochNotices} continue after a
 * restart. Owned by one loop.
 *
 * <pre>file = version:u8 (shard:varint leader:varint term:varint)*</pre>
 */
final class EpochFile implements Topology.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(EpochFile.class);
  private static final String PATH = "epochs";
  private static final int FORMAT_VERSION = 1;
  private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(5);

  private final EngineLoop loop;
  private final FileSystem fileSystem;

  /** By shard: the history number that is stored or about to be. */
  private final int[] historyNumbers;

  private boolean isDirty;
  private boolean isWriting;

  private EpochFile(EngineLoop loop) {
    this.loop = loop;
    fileSystem = loop.getNode().getPlatform().getFileSystem();
    historyNumbers = new int[loop.getTopology().getMetadataShard() + 1];
  }

  /** Loads the file, and starts to store new epochs. Blocks; must precede the replicas' start. */
  static void install(EngineLoop loop) {
    EpochFile file = new EpochFile(loop);
    file.loadEpochs();
    loop.getTopology().addListener(file);
  }

  @Override
  public void onLeaderChanged(int shard) {
    int historyNumber = HistoryEpochs.getHistoryNumber(loop.getTopology().getLeaderTerm(shard));
    if (historyNumber != historyNumbers[shard]) {
      historyNumbers[shard] = historyNumber;
      isDirty = true;
      saveEpochs();
    }
  }

  private void loadEpochs() {
    try {
      byte[] content = SmallFiles.read(fileSystem, PATH);
      if (content == null || content[0] != FORMAT_VERSION) {
        return;
      }
      WireReader input = new WireReader(content, 1, content.length - 1);
      while (input.hasRemaining()) {
        int shard = input.readVarint32();
        int leader = input.readVarint32();
        long term = input.readVarint();
        historyNumbers[shard] = HistoryEpochs.getHistoryNumber(term);
        loop.getNode().broadcast(target -> target.getTopology().updateLeader(shard, leader, term));
      }
    } catch (CorruptFileException | UncheckedIOException e) {
      LOG.warn("Replacing the unreadable file {}: {}", PATH, e.getMessage());
      loop.getNode().getFailures().recordDamage(PATH);
      isDirty = true;
      loop.execute(this::saveEpochs);
    }
  }

  private void saveEpochs() {
    if (isWriting || !isDirty) {
      return;
    }
    isWriting = true;
    isDirty = false;
    WireWriter content = new WireWriter().writeByte(FORMAT_VERSION);
    for (int shard = 0; shard < historyNumbers.length; shard++) {
      if (historyNumbers[shard] > 0) {
        loop.getTopology().writeLeader(shard, content.writeVarint(shard));
      }
    }
    loop.runInBackground(
        Platform.Pool.MAINTENANCE,
        Executors.callable(() -> SmallFiles.write(fileSystem, PATH, content.toByteArray()), PATH),
        _ -> onWriteEnded(),
        failure -> {
          LOG.warn("Cannot write the file {}; retrying: {}", PATH, failure.toString());
          isDirty = true;
          loop.schedule(RETRY_DELAY_NS, this::onWriteEnded);
        });
  }

  private void onWriteEnded() {
    isWriting = false;
    saveEpochs();
  }
}
