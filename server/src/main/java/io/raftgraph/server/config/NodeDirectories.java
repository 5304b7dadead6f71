package io.raftgraph.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.LocalFileSystem;
import io.raftgraph.storage.file.SmallFiles;
import io.raftgraph.storage.wal.WalRecovery;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The locked data directory of a running node, and its witness directory. */
public final class NodeDirectories implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeDirectories.class);
  private static final String LOCK_FILE = "node.lock";
  private static final String IDENTITY_FILE = "node.identity";
  private static final String FORMAT_KEY = "format.version";

  /**
   * The formats that this release opens; it records the last, which keeps releases up to 0.3.0 out.
   * Feature levels tell later releases apart, so no version is added.
   */
  private static final List<String> FORMAT_VERSIONS = List.of("1", "2");

  private static final String WITNESS_LOCATION_FILE = "witness.location";
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");

  private final Path dataDirectory;
  private final Path witnessDirectory;
  private final boolean isWitnessDirectoryDefault;
  private final FileChannel lockFile;

  private NodeDirectories(
      Path dataDirectory,
      Path witnessDirectory,
      boolean isWitnessDirectoryDefault,
      FileChannel lockFile) {
    this.isWitnessDirectoryDefault = isWitnessDirectoryDefault;
    this.dataDirectory = dataDirectory;
    this.witnessDirectory = witnessDirectory;
    this.lockFile = lockFile;
  }

  /**
   * Creates and locks the directories of {@code config}.
   *
   * @throws ConfigurationException if the data directory is in use, has a later format, or belongs
   *     to another node
   */
  public static NodeDirectories open(ServerConfig config) {
    Path dataDirectory = config.getDataDirectory();
    try {
      createPrivateDirectory(dataDirectory);
      FileChannel lockFile =
          FileChannel.open(
              dataDirectory.resolve(LOCK_FILE),
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE);
      try {
        if (lockFile.tryLock() == null) {
          throw new ConfigurationException(
              "the data directory "
                  + dataDirectory
                  + " is locked by another process; stop that node or change 'node.data_directory'");
        }
        verifyIdentity(config);
        Path witnessDirectory = createWitnessDirectory(config).toRealPath();
        deletePreviousWitness(new LocalFileSystem(dataDirectory), witnessDirectory);
        return new NodeDirectories(
            dataDirectory,
            witnessDirectory,
            config.findPath(ServerSettings.WITNESS_DIRECTORY).isEmpty(),
            lockFile);
      } catch (IOException | RuntimeException e) {
        lockFile.close();
        throw e;
      }
    } catch (IOException e) {
      throw new ConfigurationException("cannot open the node's directories: " + e, e);
    }
  }

  /** Returns the witness directory of a node that does not set {@code node.witness_directory}. */
  public static Path getDefaultWitnessDirectory(Path dataDirectory) {
    UUID pathHash = UUID.nameUUIDFromBytes(dataDirectory.toString().getBytes(UTF_8));
    return SHARED_MEMORY.resolve("raftgraph-" + System.getProperty("user.name") + "-" + pathHash);
  }

  /** Returns whether another process has a node open on {@code dataDirectory}. */
  public static synchronized boolean isLocked(Path dataDirectory) {
    try (FileChannel file =
        FileChannel.open(dataDirectory.resolve(LOCK_FILE), StandardOpenOption.WRITE)) {
      return file.tryLock() == null;
    } catch (NoSuchFileException e) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Path getDataDirectory() {
    return dataDirectory;
  }

  public Path getWitnessDirectory() {
    return witnessDirectory;
  }

  /** Recreates the witness directory if it is missing, with the checks of {@link #open}. */
  public void restoreWitnessDirectory() throws IOException {
    createPrivateDirectory(witnessDirectory);
    if (isWitnessDirectoryDefault) {
      checkOwner(witnessDirectory);
    }
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  /** Checks the format and the owner of the data directory, and then records this format. */
  private static void verifyIdentity(ServerConfig config) throws IOException {
    FileSystem fileSystem = new LocalFileSystem(config.getDataDirectory());
    Properties expected = new Properties();
    expected.setProperty(ServerSettings.CLUSTER_NAME.key(), config.getClusterName());
    expected.setProperty(ServerSettings.NODE_ID.key(), Integer.toString(config.getNodeId()));
    // Without the file, the engine still checks the node id, and the peers check the cluster id.
    byte[] content = readIntactFile(fileSystem, IDENTITY_FILE, "identity");
    Properties actual = new Properties();
    if (content != null) {
      actual.load(new ByteArrayInputStream(content));
      checkFormat(config.getDataDirectory(), actual.getProperty(FORMAT_KEY, ""));
      checkIdentity(config.getDataDirectory(), actual, expected);
    }
    expected.setProperty(FORMAT_KEY, FORMAT_VERSIONS.getLast());
    if (!expected.equals(actual)) {
      var output = new ByteArrayOutputStream();
      expected.store(output, null);
      SmallFiles.write(fileSystem, IDENTITY_FILE, output.toByteArray());
    }
  }

  private static void checkFormat(Path dataDirectory, String version) {
    if (!FORMAT_VERSIONS.contains(version)) {
      throw new ConfigurationException(
          "the data directory %s has format version %s, but this release reads only the versions %s; a later release has opened it, so start that release, or restore a backup into an empty directory"
              .formatted(dataDirectory, version, FORMAT_VERSIONS));
    }
  }

  private static void checkIdentity(Path dataDirectory, Properties actual, Properties expected) {
    for (String key : expected.stringPropertyNames()) {
      if (!expected.getProperty(key).equals(actual.getProperty(key))) {
        throw new ConfigurationException(
            "the data directory %s was created with %s '%s', but this node has '%s'; correct the configuration or use an empty directory"
                .formatted(dataDirectory, key, actual.getProperty(key), expected.getProperty(key)));
      }
    }
  }

  /**
   * Deletes the witness of the last start if it is in another directory, where it would go on
   * matching a copy of this disk. Peers refuse it too, but not if they are restored with it.
   */
  private static void deletePreviousWitness(FileSystem dataFiles, Path witnessDirectory) {
    byte[] content = readIntactFile(dataFiles, WITNESS_LOCATION_FILE, "witness location");
    Path previous = content == null ? null : Path.of(new String(content, UTF_8));
    if (witnessDirectory.equals(previous)) {
      return;
    }
    if (previous != null && Files.isDirectory(previous, LinkOption.NOFOLLOW_LINKS)) {
      try {
        WalRecovery.deleteWitness(new LocalFileSystem(previous));
      } catch (UncheckedIOException e) {
        LOG.warn("Cannot delete the stale witness: {}", e.getMessage());
      }
    }
    SmallFiles.write(dataFiles, WITNESS_LOCATION_FILE, witnessDirectory.toString().getBytes(UTF_8));
  }

  /** Returns null if the file is missing or damaged. */
  private static byte @Nullable [] readIntactFile(
      FileSystem fileSystem, String path, String description) {
    try {
      return SmallFiles.read(fileSystem, path);
    } catch (CorruptFileException e) {
      LOG.warn("Replacing a damaged {} file: {}", description, e.getMessage());
      return null;
    }
  }

  private static Path createWitnessDirectory(ServerConfig config) throws IOException {
    Optional<Path> configured = config.findPath(ServerSettings.WITNESS_DIRECTORY);
    if (configured.isPresent()) {
      Path directory = Files.createDirectories(configured.get());
      if (!isTmpfs(directory)) {
        throw new ConfigurationException(
            "setting 'node.witness_directory' is "
                + directory
                + ", which is not on tmpfs; a witness that survives a reboot could accept an outdated disk");
      }
      return directory;
    }
    if (!isTmpfs(SHARED_MEMORY)) {
      // Without a witness from the previous start, the replicas recover from their peers.
      return Files.createTempDirectory("raftgraph-witness");
    }
    Path directory = getDefaultWitnessDirectory(config.getDataDirectory());
    createPrivateDirectory(directory);
    checkOwner(directory);
    return directory;
  }

  /** Every user can create directories in /dev/shm. */
  private static void checkOwner(Path directory) throws IOException {
    if (!Files.getOwner(directory, LinkOption.NOFOLLOW_LINKS)
        .equals(Files.getOwner(Path.of("/proc/self")))) {
      throw new ConfigurationException(
          "the witness directory "
              + directory
              + " belongs to another user; set 'node.witness_directory'");
    }
  }

  /** An existing {@code directory} keeps its permissions. */
  private static void createPrivateDirectory(Path directory) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  private static boolean isTmpfs(Path directory) throws IOException {
    return Files.isDirectory(directory) && Files.getFileStore(directory).type().equals("tmpfs");
  }
}
