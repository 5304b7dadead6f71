package io.raftgraph.storage.wal;

import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the WAL at start, compares it with the witness, and starts the next incarnation. */
public final class WalRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(WalRecovery.class);

  /** What is known about the disk. In any state but the first, every replica must recover. */
  public enum DiskState {
    /** The WAL reaches the witness. */
    CURRENT,
    /** There is no WAL. */
    EMPTY,
    /** The WAL looks intact, but no witness confirms it, as after a reboot. */
    UNCONFIRMED,
    /** The WAL is older than the witness or than its end file. */
    ROLLED_BACK,
    /** A part of the WAL that was durable is damaged or missing. */
    CORRUPT
  }

  private final FileSystem fileSystem;
  private final FileSystem witnessFileSystem;
  private final Witness.@Nullable Position witness;
  private final List<String> paths;
  private final List<String> replayedPaths = new ArrayList<>();
  private final Set<String> unreadablePaths = new TreeSet<>();
  private long nextSequence;

  /** Whether the frame after the verified prefix exists in part. */
  private boolean hasIncompleteFrame;

  public WalRecovery(FileSystem fileSystem, FileSystem witnessFileSystem) {
    this.fileSystem = fileSystem;
    this.witnessFileSystem = witnessFileSystem;
    this.witness = Witness.read(witnessFileSystem);
    this.paths = WalFilePool.listPaths(fileSystem);
  }

  /** Passes the records of the verified prefix to {@code consumer}. Writes nothing. */
  public DiskState replay(Consumer<WalRecord> consumer) {
    WalControl control;
    try {
      control = WalControl.read(fileSystem);
    } catch (CorruptFileException e) {
      LOG.warn("Cannot replay the WAL: {}", e.getMessage());
      return DiskState.CORRUPT;
    }
    if (control == null) {
      // The first start writes the control file before its second frame.
      return hasEndFile() || paths.stream().anyMatch(this::hasFrameAfterFirst)
          ? DiskState.CORRUPT
          : DiskState.EMPTY;
    }
    if (!replayFiles(control, consumer)) {
      return DiskState.CORRUPT;
    }
    if (nextSequence <= WalEndFile.readSequence(fileSystem, control.incarnation())) {
      return unreadablePaths.isEmpty() ? DiskState.ROLLED_BACK : DiskState.CORRUPT;
    }
    if (witness == null) {
      if (hasIncompleteFrame) {
        LOG.warn("The last frame of the WAL is torn or damaged");
      }
      return unreadablePaths.isEmpty() ? DiskState.UNCONFIRMED : DiskState.CORRUPT;
    }
    // If the witness still names the previous incarnation, the last start crashed before it sent
    // any message, and its first frame holds the recovery result of every replica.
    boolean current =
        witness.incarnation() == control.incarnation()
            ? nextSequence > witness.sequence()
            : witness.incarnation() == control.previousIncarnation() && nextSequence == 2;
    if (current) {
      return DiskState.CURRENT;
    }
    return unreadablePaths.isEmpty() ? DiskState.ROLLED_BACK : DiskState.CORRUPT;
  }

  /**
   * Returns whether a run without other replicas, of a release after 0.2.0, has used the directory.
   */
  public boolean hasEndFile() {
    return WalEndFile.exists(fileSystem);
  }

  /**
   * Returns whether the WAL ends in an incomplete frame, and no witness tells whether it was synced
   * and then damaged, or torn by a power loss.
   */
  public boolean mayHaveLostLastFrame() {
    return witness == null && hasIncompleteFrame;
  }

  public Set<String> getUnreadablePaths() {
    return unreadablePaths;
  }

  private boolean hasFrameAfterFirst(String path) {
    try (WalFileReader file = new WalFileReader(fileSystem, path, this::onUnreadable)) {
      return WalFrames.hasFrameAfterFirst(file);
    }
  }

  private void onUnreadable(CorruptFileException damage) {
    if (unreadablePaths.add(damage.getPath())) {
      LOG.warn("Replacing {}", damage.getMessage());
    }
  }

  /** Returns false if the first unreadable frame is known to have been durable. */
  private boolean replayFiles(WalControl control, Consumer<WalRecord> consumer) {
    TreeMap<Long, String> pathsByFirstSequence = new TreeMap<>();
    for (String path : paths) {
      try (WalFileReader file = new WalFileReader(fileSystem, path, this::onUnreadable)) {
        WalFrames.Header header = WalFrames.readHeader(file, 0, control.incarnation());
        if (header != null && WalFrames.readRecords(file, 0, header) != null) {
          pathsByFirstSequence.put(header.sequence(), path);
        }
      }
    }
    nextSequence = control.firstSequence();
    for (String path = pathsByFirstSequence.get(nextSequence);
        path != null;
        path = pathsByFirstSequence.get(nextSequence)) {
      replayedPaths.add(path);
      try (WalFileReader file = new WalFileReader(fileSystem, path, this::onUnreadable)) {
        long endOffset = replayFile(file, control.incarnation(), consumer);
        if (!pathsByFirstSequence.containsKey(nextSequence)
            && hasLaterFrame(file, endOffset, control.incarnation())) {
          return false;
        }
        hasIncompleteFrame =
            WalFrames.hasStartOfFrame(file, endOffset, control.incarnation(), nextSequence);
      }
    }
    if (witness == null) {
      hasIncompleteFrame |=
          paths.stream().anyMatch(path -> startsWithNextFrame(path, control.incarnation()));
    }
    return !replayedPaths.isEmpty() && pathsByFirstSequence.higherKey(nextSequence) == null;
  }

  private boolean startsWithNextFrame(String path, long incarnation) {
    try (WalFileReader file = new WalFileReader(fileSystem, path, this::onUnreadable)) {
      return WalFrames.hasStartOfFrame(file, 0, incarnation, nextSequence);
    }
  }

  private long replayFile(WalFileReader file, long incarnation, Consumer<WalRecord> consumer) {
    long offset = 0;
    while (true) {
      WalFrames.Header header = WalFrames.readHeader(file, offset, incarnation);
      if (header == null || header.sequence() != nextSequence) {
        return offset;
      }
      List<WalRecord> records = WalFrames.readRecords(file, offset, header);
      if (records == null) {
        return offset;
      }
      records.forEach(consumer);
      offset += header.getFrameSize();
      nextSequence++;
    }
  }

  /** A frame is written only after its predecessor is durable, so a later one proves corruption. */
  private boolean hasLaterFrame(WalFileReader file, long fromOffset, long incarnation) {
    long size = file.getSize();
    for (long offset = fromOffset; offset < size; offset += FileSystem.BLOCK_SIZE) {
      WalFrames.Header header = WalFrames.readHeader(file, offset, incarnation);
      if (header != null && header.sequence() > nextSequence) {
        return true;
      }
    }
    return false;
  }

  /** Durably deletes a WAL on which no replica has run. May be repeated after a crash. */
  public static void deleteFiles(FileSystem fileSystem) {
    fileSystem.delete(WalEndFile.PATH);
    fileSystem.deleteRecursively(WalControl.DIRECTORY);
    fileSystem.syncDirectory("");
  }

  /** Deletes the witness, so that it confirms no disk again. */
  public static void deleteWitness(FileSystem witnessFileSystem) {
    Witness.delete(witnessFileSystem);
  }

  /**
   * Starts a new WAL whose first frame is {@code records}.
   *
   * <p>The frame goes to a file that was not replayed, so until the control file is replaced a
   * crash leaves the old WAL intact. The witness is updated last.
   */
  public WriteAheadLog startWal(
      List<WalRecord> records,
      WriteAheadLog.Environment environment,
      RandomGenerator random,
      long wallTimeMs,
      boolean isReplicated) {
    fileSystem.createDirectories(WalControl.DIRECTORY);
    // The control file that was read may have been renamed but not yet synced.
    fileSystem.syncDirectory(WalControl.DIRECTORY);
    WalControl control =
        new WalControl(random.nextLong() | 1, witness == null ? 0 : witness.incarnation(), 1);
    List<String> unusedPaths =
        paths.stream()
            .filter(path -> !replayedPaths.contains(path) && !unreadablePaths.contains(path))
            .toList();
    WalFilePool pool = new WalFilePool(fileSystem, environment, control, unusedPaths);
    WalFileWriter writer = new WalFileWriter(fileSystem, pool, control.incarnation());
    writer.write(records, false);
    writer.sync();
    fileSystem.syncDirectory(WalControl.DIRECTORY);
    control.write(fileSystem);
    // Replicas recover from their peers after a reboot, so they need not pay for a second sync.
    if (!isReplicated) {
      writer.startEndFile();
    }
    replayedPaths.removeAll(unreadablePaths);
    pool.addFreeFiles(replayedPaths);
    unreadablePaths.forEach(fileSystem::delete);
    Witness newWitness = new Witness(witnessFileSystem);
    long generation =
        witness == null
            ? Witness.createGeneration(wallTimeMs, control.incarnation())
            : witness.generation();
    newWitness.update(control.incarnation(), 1, generation);
    return new WriteAheadLog(environment, pool, writer, newWitness, generation);
  }
}
