package io.raftgraph.engine.repair;

import io.raftgraph.engine.shard.FileTasks;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.storage.file.CorruptFileException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fills a {@link PartialSnapshot} with chunks from peers. Owned by the shard's loop. */
final class SnapshotCopy {
  /** Receives exactly one result. */
  interface Listener {
    /** The file holds all chunks, and is not yet committed. */
    void onCopied();

    void onSourcesUnavailable();

    void onLocalFailure(Exception cause);
  }

  private final FileTasks tasks;
  private final SourceSet sources;
  private final MessageType readType;
  private final PartialSnapshot file;
  private final Listener listener;
  private final ArrayDeque<SnapshotChunk> missingChunks = new ArrayDeque<>();
  private int pendingCount;
  private boolean hasFailed;
  private @Nullable Exception writeFailure;

  SnapshotCopy(
      FileTasks tasks,
      SourceSet sources,
      MessageType readType,
      PartialSnapshot file,
      Listener listener) {
    this.tasks = tasks;
    this.sources = sources;
    this.readType = readType;
    this.file = file;
    this.listener = listener;
  }

  /** {@code onStarted} receives the chunks that no earlier attempt has copied. */
  void start(Consumer<List<SnapshotChunk>> onStarted) {
    tasks.run(
        file::findMissingChunks,
        chunks -> {
          missingChunks.addAll(chunks);
          onStarted.accept(chunks);
          continueCopy();
        },
        listener::onLocalFailure);
  }

  private void continueCopy() {
    while (!hasFailed && !missingChunks.isEmpty() && pendingCount < SourceSet.WINDOW_SIZE) {
      pendingCount++;
      copyChunk(missingChunks.remove());
    }
    if (pendingCount > 0) {
      return;
    }
    if (writeFailure != null) {
      listener.onLocalFailure(writeFailure);
    } else if (hasFailed) {
      listener.onSourcesUnavailable();
    } else {
      listener.onCopied();
    }
  }

  private void copyChunk(SnapshotChunk chunk) {
    sources.fetch(
        new SourceSet.Request<ByteBuffer>(
            readType,
            chunk.length(),
            chunk::toRequest,
            byte[]::new,
            content -> {
              if (!chunk.matches(content)) {
                throw new CorruptFileException(
                    "of a peer", "checksum mismatch at offset " + chunk.offset());
              }
              return content;
            },
            content ->
                tasks.execute(
                    () -> file.writeChunk(chunk, content),
                    () -> finishChunk(true),
                    cause -> {
                      writeFailure = cause;
                      finishChunk(false);
                    }),
            () -> finishChunk(false)));
  }

  private void finishChunk(boolean isWritten) {
    pendingCount--;
    hasFailed |= !isWritten;
    continueCopy();
  }
}
