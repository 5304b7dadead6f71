package io.raftgraph.server.security;

import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.SmallFiles;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Proves that this node has lost no credentials that it has confirmed to others. Their digest is
 * kept beside the WAL's witness, so an emptied or restored disk contradicts it, and a reboot erases
 * it. Without the proof, the node's cache must be confirmed first. Owned by one loop.
 */
final class CredentialWitness {
  private static final String FILE = "credentials";

  private final FileSystem witnessFiles;
  private final LongSupplier generation;
  private byte @Nullable [] storedContent;

  /** The generation of the WAL's witness for which the proof holds; null without one. */
  private @Nullable Long provenGeneration;

  /** {@code loadedDigest} is that of the cache on disk. Blocks. */
  CredentialWitness(FileSystem witnessFiles, LongSupplier generation, long loadedDigest) {
    this.witnessFiles = witnessFiles;
    this.generation = generation;
    try {
      storedContent = SmallFiles.read(witnessFiles, FILE);
    } catch (CorruptFileException _) {
      storedContent = null;
    }
    if (Arrays.equals(storedContent, encodeContent(loadedDigest))) {
      recordConfirmation();
    }
  }

  /** Reports that the cache is known to be current. */
  void recordConfirmation() {
    provenGeneration = generation.getAsLong();
  }

  /** Returns whether the node may confirm {@code digest}, which must be durable, to others. */
  boolean tryRecordDigest(long digest) {
    // The generation rises when a peer shows that the witness is stale.
    if (provenGeneration == null || provenGeneration != generation.getAsLong()) {
      return false;
    }
    byte[] content = encodeContent(digest);
    if (!Arrays.equals(content, storedContent)) {
      try {
        SmallFiles.write(witnessFiles, FILE, content);
      } catch (UncheckedIOException _) {
        // WitnessMonitor reports a directory that cannot be written.
        return false;
      }
      storedContent = content;
    }
    return true;
  }

  private byte[] encodeContent(long digest) {
    return new WireWriter().writeLong(generation.getAsLong()).writeLong(digest).toByteArray();
  }
}
