package io.raftgraph.storage;

import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes files whose inode is damaged from a directory. Such a file can be neither renamed nor
 * deleted, so its directory is renamed, and all other files are moved to a new one. Recovery then
 * finds the file missing. Blocks.
 */
final class DamagedDirectories {
  private static final Logger LOG = LoggerFactory.getLogger(DamagedDirectories.class);

  /** Of a directory whose intact files are being moved, which the next start continues. */
  private static final String REBUILDING_SUFFIX = ".rebuilding";

  private DamagedDirectories() {}

  /**
   * Rebuilds, where necessary, the directories in {@code parent} whose names match {@code
   * isSelected}. Returns the former paths of the files that were left behind.
   */
  static List<String> rebuildAll(
      FileSystem fileSystem, String parent, Predicate<String> isSelected) {
    String prefix = parent.isEmpty() ? "" : parent + "/";
    List<String> damagedPaths = new ArrayList<>();
    List<String> names =
        fileSystem.list(parent).stream()
            .map(name -> name.replace(REBUILDING_SUFFIX, ""))
            .distinct()
            .filter(isSelected)
            .toList();
    for (String name : names) {
      String directory = prefix + name;
      if (fileSystem.exists(directory + REBUILDING_SUFFIX)) {
        damagedPaths.addAll(moveIntactFiles(fileSystem, directory));
      }
      if (!fileSystem.list(directory).stream()
          .allMatch(file -> canOpen(fileSystem, directory + "/" + file))) {
        fileSystem.rename(directory, directory + REBUILDING_SUFFIX);
        fileSystem.syncDirectory(parent);
        damagedPaths.addAll(moveIntactFiles(fileSystem, directory));
      }
    }
    return damagedPaths;
  }

  private static boolean canOpen(FileSystem fileSystem, String path) {
    try {
      fileSystem.open(path, FileSystem.OpenMode.READ).close();
      return true;
    } catch (CorruptFileException _) {
      return false;
    }
  }

  private static List<String> moveIntactFiles(FileSystem fileSystem, String directory) {
    String source = directory + REBUILDING_SUFFIX;
    fileSystem.createDirectories(directory);
    List<String> damagedPaths = new ArrayList<>();
    for (String name : fileSystem.list(source)) {
      if (canOpen(fileSystem, source + "/" + name)) {
        fileSystem.rename(source + "/" + name, directory + "/" + name);
      } else {
        damagedPaths.add(directory + "/" + name);
      }
    }
    fileSystem.syncDirectory(directory);
    fileSystem.syncDirectory(source);
    int number = 0;
    while (fileSystem.exists(directory + ".damaged-" + number)) {
      number++;
    }
    String target = directory + ".damaged-" + number;
    fileSystem.rename(source, target);
    fileSystem.syncDirectory(FileSystem.getParent(directory));
    LOG.warn("Cannot open {}; run fsck, and then delete {}", damagedPaths, target);
    return damagedPaths;
  }
}
