package io.raftgraph.server.founding;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.server.config.HostPort;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.SmallFiles;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node stores from {@code PrepareInit} until it has the cluster map, so that it completes an
 * interrupted {@code admin init}, also after a restart.
 */
final class InitPreparation {
  private static final Logger LOG = LoggerFactory.getLogger(InitPreparation.class);
  private static final String NONCE_FILE = "init.nonce";
  private static final String PEERS_FILE = "init.peers";

  private final FileSystem dataFiles;
  private final FileSystem witnessFiles;

  /** The nonces of earlier processes, any of which may have founded a cluster and saved writes. */
  private final List<Long> earlierNonces;

  /** Those of {@link #earlierNonces} that the witness directory has too. */
  private final List<Long> unusedNonces;

  private volatile List<HostPort> peers;

  InitPreparation(FileSystem dataFiles, FileSystem witnessFiles) {
    this.dataFiles = dataFiles;
    this.witnessFiles = witnessFiles;
    earlierNonces = readNonces(dataFiles);
    unusedNonces = readNonces(witnessFiles).stream().filter(earlierNonces::contains).toList();
    List<HostPort> storedPeers = new ArrayList<>();
    WireReader input = new WireReader(readFile(dataFiles, PEERS_FILE));
    while (input.hasRemaining()) {
      storedPeers.add(HostPort.parse(input.readString()));
    }
    peers = storedPeers;
  }

  /** Earlier nonces stay stored, because another node may have accepted a map with one. */
  void store(long nonce, List<HostPort> newPeers) {
    peers = newPeers;
    WireWriter output = new WireWriter();
    newPeers.forEach(peer -> output.writeString(peer.toString()));
    SmallFiles.write(dataFiles, PEERS_FILE, output.toByteArray());
    writeNonces(dataFiles, earlierNonces, nonce);
    writeNonces(witnessFiles, unusedNonces, nonce);
  }

  /** Must complete before the node serves its cluster. */
  void deleteFiles() {
    for (FileSystem fileSystem : List.of(witnessFiles, dataFiles)) {
      List<String> paths = Stream.of(NONCE_FILE, PEERS_FILE).filter(fileSystem::exists).toList();
      if (!paths.isEmpty()) {
        paths.forEach(fileSystem::delete);
        fileSystem.syncDirectory("");
      }
    }
  }

  /** Returns the peer addresses of the other nodes of the last preparation. */
  List<HostPort> getPeers() {
    return peers;
  }

  boolean isEarlierNonce(long nonce) {
    return earlierNonces.contains(nonce);
  }

  /**
   * Returns whether the process that made {@code nonce} and its successors have served no cluster.
   * The disk cannot prove that, because it may be a copy; the witness directory is never one.
   */
  boolean isUnusedNonce(long nonce) {
    return unusedNonces.contains(nonce);
  }

  private static void writeNonces(FileSystem fileSystem, List<Long> nonces, long lastNonce) {
    ByteBuffer content = ByteBuffer.allocate((nonces.size() + 1) * Long.BYTES);
    nonces.forEach(content::putLong);
    SmallFiles.write(fileSystem, NONCE_FILE, content.putLong(lastNonce).array());
  }

  private static List<Long> readNonces(FileSystem fileSystem) {
    List<Long> nonces = new ArrayList<>();
    ByteBuffer content = ByteBuffer.wrap(readFile(fileSystem, NONCE_FILE));
    while (content.hasRemaining()) {
      nonces.add(content.getLong());
    }
    return nonces;
  }

  /** Returns no bytes if the file is missing or damaged. */
  private static byte[] readFile(FileSystem fileSystem, String path) {
    try {
      return Objects.requireNonNullElse(SmallFiles.read(fileSystem, path), new byte[0]);
    } catch (CorruptFileException e) {
      LOG.warn("Ignoring the damaged file {}: {}", path, e.getMessage());
      return new byte[0];
    }
  }
}
