package io.raftgraph.storage.simulation;

import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import io.raftgraph.storage.file.StorageFullException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory {@link FileSystem} that tracks what is durable and injects faults on request.
 *
 * <p>Deterministic: all randomness is passed in. Operations take no time; a simulator models a slow
 * disk by delaying the tasks that use it.
 */
public final class SimulatedFileSystem implements FileSystem {
  public static final long DEFAULT_CAPACITY_BYTES = 1L << 40;

  /** A copy of all files, as a backup of the running system would take it. */
  public record Image(Map<String, byte[]> files, Set<String> directories) {}

  /** Creation (no source), deletion (no target) or rename of a directory entry. */
  private record DirectoryChange(
      @Nullable String source, @Nullable String target, SimulatedInode inode) {
    void applyTo(Map<String, SimulatedInode> entries) {
      if (source != null) {
        entries.remove(source);
      }
      if (target != null) {
        entries.put(target, inode);
      }
    }

    /** A rename is atomic, so a sync of either directory makes it durable. */
    boolean isIn(String directory) {
      return (source != null && FileSystem.getParent(source).equals(directory))
          || (target != null && FileSystem.getParent(target).equals(directory));
    }
  }

  private final TreeMap<String, SimulatedInode> files = new TreeMap<>();
  private final TreeMap<String, SimulatedInode> durableFiles = new TreeMap<>();
  private final TreeSet<String> directories = new TreeSet<>(Set.of(""));
  private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();

  /** Deleted directories, which a power loss can bring back with some of their files. */
  private final TreeSet<String> unsyncedRemovals = new TreeSet<>();

  private final Map<String, Object> lockOwners = new HashMap<>();
  private long capacityBytes = DEFAULT_CAPACITY_BYTES;
  private long foreignBytes;
  private boolean refusesRenames;
  private long mutationsUntilCrash = Long.MAX_VALUE;
  private final Map<String, Integer> crashCountsByRenameDirectory = new HashMap<>();
  private boolean nextSyncFails;
  private Predicate<String> failingSyncDirectories = _ -> false;
  private Predicate<String> failingSyncPaths = _ -> false;
  private int processId;

  @Override
  public synchronized StorageFile open(String path, OpenMode mode) {
    if (!mode.isReadOnly() && !files.containsKey(path)) {
      applyChange(new DirectoryChange(null, path, new SimulatedInode(new byte[0])));
    }
    return new SimulatedFile(this, path, getInode(path), mode);
  }

  @Override
  public synchronized boolean exists(String path) {
    return files.containsKey(path) || directories.contains(path);
  }

  @Override
  public synchronized List<String> list(String directory) {
    String prefix = directory.isEmpty() ? "" : directory + "/";
    String limit = prefix + Character.MAX_VALUE;
    return Stream.concat(
            files.subMap(prefix, limit).keySet().stream(),
            directories.subSet(prefix, limit).stream())
        .map(path -> path.substring(prefix.length()))
        .filter(name -> !name.isEmpty() && name.indexOf('/') < 0)
        .sorted()
        .toList();
  }

  @Override
  public synchronized void createDirectories(String directory) {
    if (directories.add(directory)) {
      createDirectories(FileSystem.getParent(directory));
      if (unsyncedRemovals.remove(directory)) {
        persistEntries(directory);
      }
    }
  }

  @Override
  public synchronized void rename(String source, String target) {
    if (refusesRenames) {
      throw new StorageFullException(target, new IOException("No space left on device"));
    }
    Integer mutationCount = crashCountsByRenameDirectory.remove(FileSystem.getParent(source));
    if (mutationCount != null) {
      scheduleCrash(mutationCount);
    }
    applyChange(new DirectoryChange(source, target, getInode(source)));
  }

  @Override
  public synchronized void delete(String path) {
    if (files.containsKey(path)) {
      applyChange(new DirectoryChange(path, null, getInode(path)));
    } else if (directories.contains(path)) {
      if (!list(path).isEmpty()) {
        throw createFailure("directory " + path + " is not empty");
      }
      beginMutation();
      directories.remove(path);
      unsyncedRemovals.add(path);
    }
  }

  @Override
  public synchronized void syncDirectory(String directory) {
    beginMutation();
    if (failingSyncDirectories.test(directory)) {
      throw new UncheckedIOException(new IOException("injected sync failure of " + directory));
    }
    persistEntries(directory);
  }

  private void persistEntries(String directory) {
    for (String removed : List.copyOf(unsyncedRemovals)) {
      if (FileSystem.getParent(removed).equals(directory) && unsyncedRemovals.remove(removed)) {
        persistEntries(removed);
      }
    }
    for (DirectoryChange change : unsyncedChanges) {
      if (change.isIn(directory)) {
        change.applyTo(durableFiles);
      }
    }
    unsyncedChanges.removeIf(change -> change.isIn(directory));
  }

  @Override
  public synchronized FileSystem.Lock lock(String path) {
    Object owner = new Object();
    if (lockOwners.putIfAbsent(path, owner) != null) {
      throw createFailure(path + " is locked by another node");
    }
    return () -> {
      synchronized (this) {
        lockOwners.remove(path, owner);
      }
    };
  }

  @Override
  public synchronized long getFreeBytes() {
    return Math.max(0, capacityBytes - getUsedBytes() - foreignBytes);
  }

  @Override
  public synchronized long getTotalBytes() {
    return capacityBytes;
  }

  public synchronized long getUsedBytes() {
    return files.values().stream().mapToLong(SimulatedInode::getSize).sum();
  }

  /** Returns the sorted paths of all files. */
  public synchronized List<String> getFilePaths() {
    return List.copyOf(files.keySet());
  }

  /** Sets the space that other programs occupy. */
  public synchronized void setForeignBytes(long foreignBytes) {
    this.foreignBytes = foreignBytes;
  }

  /** Makes renames fail as on a disk without space for a directory entry. */
  public synchronized void setRefusesRenames(boolean refusesRenames) {
    this.refusesRenames = refusesRenames;
  }

  /** Makes writes that grow the files past {@code capacityBytes} fail as on a full disk. */
  public synchronized void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Makes the next file sync fail and lose its writes, which stay readable until a power loss. */
  public synchronized void failNextSync() {
    nextSyncFails = true;
  }

  /** Makes the sync of each matching directory fail. */
  public synchronized void setFailingSyncDirectories(Predicate<String> failingSyncDirectories) {
    this.failingSyncDirectories = failingSyncDirectories;
  }

  /** Like {@link #failNextSync}, for every sync of a file that was opened under a matching path. */
  public synchronized void setFailingSyncPaths(Predicate<String> failingSyncPaths) {
    this.failingSyncPaths = failingSyncPaths;
  }

  /**
   * Lets {@code mutationCount} more mutations succeed; all later ones throw {@link
   * SimulatedCrashError} until {@link #crashProcess} or {@link #losePower} is called.
   */
  public synchronized void scheduleCrash(int mutationCount) {
    mutationsUntilCrash = mutationCount;
  }

  /** Calls {@link #scheduleCrash} just before the next rename of a file in {@code directory}. */
  public synchronized void scheduleCrashAtRename(String directory, int mutationCount) {
    crashCountsByRenameDirectory.put(directory, mutationCount);
  }

  /** Closes all files, releases locks and cancels scheduled faults. Unsynced data stays cached. */
  public synchronized void crashProcess() {
    processId++;
    lockOwners.clear();
    crashCountsByRenameDirectory.clear();
    mutationsUntilCrash = Long.MAX_VALUE;
    nextSyncFails = false;
  }

  /** Crashes, and loses, tears or reorders unsynced writes and unsynced directory entries. */
  public synchronized void losePower(RandomGenerator random) {
    crashProcess();
    for (DirectoryChange change : unsyncedChanges) {
      if (random.nextBoolean()) {
        change.applyTo(durableFiles);
      }
    }
    unsyncedChanges.clear();
    files.clear();
    files.putAll(durableFiles);
    unsyncedRemovals.clear();
    files.keySet().forEach(path -> createDirectories(FileSystem.getParent(path)));
    files.values().forEach(inode -> inode.losePower(random));
  }

  /** Flips one bit of {@code path}, in the cache and on the device. */
  public synchronized void flipBit(String path, long bitOffset) {
    getInode(path).flipBit((int) (bitOffset / Byte.SIZE), (int) (bitOffset % Byte.SIZE));
  }

  /** Flips a random bit of {@code path} unless the file is empty. */
  public synchronized void flipRandomBit(String path, RandomGenerator random) {
    flipBit(path, random.nextLong(Math.max(1, (long) getInode(path).getSize() * Byte.SIZE)));
  }

  /** Makes every read of {@code path} fail that includes the byte at {@code offset}. */
  public synchronized void markUnreadable(String path, long offset) {
    getInode(path).markUnreadable(offset);
  }

  public synchronized Image captureImage() {
    Map<String, byte[]> contents = new TreeMap<>();
    files.forEach(
        (path, inode) -> contents.put(path, Arrays.copyOf(inode.getArray(), inode.getSize())));
    return new Image(contents, new TreeSet<>(directories));
  }

  /** Crashes and rolls the disk back to {@code image}. */
  public synchronized void restoreImage(Image image) {
    crashProcess();
    unsyncedChanges.clear();
    unsyncedRemovals.clear();
    directories.clear();
    directories.addAll(image.directories());
    files.clear();
    image.files().forEach((path, content) -> files.put(path, new SimulatedInode(content)));
    durableFiles.clear();
    durableFiles.putAll(files);
  }

  /** Crashes and replaces the disk with an empty one. */
  public void wipe() {
    restoreImage(new Image(Map.of(), Set.of("")));
  }

  synchronized int getProcessId() {
    return processId;
  }

  synchronized void beginMutation() {
    if (mutationsUntilCrash-- <= 0) {
      throw new SimulatedCrashError();
    }
  }

  synchronized void checkSpace(String path, long growthBytes) {
    if (growthBytes > 0
        && capacityBytes != DEFAULT_CAPACITY_BYTES
        && growthBytes > getFreeBytes()) {
      throw new StorageFullException(path, new IOException("No space left on device"));
    }
  }

  synchronized boolean consumeSyncFailure(String path) {
    boolean fails = nextSyncFails || failingSyncPaths.test(path);
    nextSyncFails = false;
    return fails;
  }

  static UncheckedIOException createFailure(String message) {
    return new UncheckedIOException(new IOException(message));
  }

  private SimulatedInode getInode(String path) {
    SimulatedInode inode = files.get(path);
    if (inode == null) {
      throw createFailure("file " + path + " does not exist");
    }
    return inode;
  }

  private void applyChange(DirectoryChange change) {
    beginMutation();
    if (change.target() != null && !directories.contains(FileSystem.getParent(change.target()))) {
      throw createFailure("the parent directory of " + change.target() + " does not exist");
    }
    change.applyTo(files);
    unsyncedChanges.add(change);
  }
}
