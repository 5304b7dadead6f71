package io.raftgraph.storage.file;

/** Frees the blocks of large files without occupying the device for long. */
public final class Truncation {
  public static final int STEP_BYTES = 4 << 20;

  private Truncation() {}

  /** Deletes {@code path}, which nothing may map. A crash can leave a shortened file. */
  public static void deleteInSteps(FileSystem fileSystem, String path) {
    if (fileSystem.exists(path)) {
      try (StorageFile file = fileSystem.open(path, FileSystem.OpenMode.WRITE)) {
        truncateInSteps(file, STEP_BYTES);
      }
      fileSystem.delete(path);
    }
  }

  /**
   * Durably deletes {@code path} from {@code directory}, and only then frees its blocks, so that no
   * crash leaves a shortened file.
   */
  public static void deleteDurably(FileSystem fileSystem, String directory, String path) {
    if (fileSystem.exists(path)) {
      replaceDurably(
          fileSystem,
          path,
          () -> {
            fileSystem.delete(path);
            fileSystem.syncDirectory(directory);
          });
    }
  }

  /**
   * Runs {@code replacement}, which durably takes the name {@code path} from its file, if there is
   * one, and then frees that file's blocks. Nothing may read or map that file.
   */
  public static void replaceDurably(FileSystem fileSystem, String path, Runnable replacement) {
    if (!fileSystem.exists(path)) {
      replacement.run();
      return;
    }
    try (StorageFile file = fileSystem.open(path, FileSystem.OpenMode.WRITE)) {
      replacement.run();
      truncateInSteps(file, STEP_BYTES);
    }
  }

  /**
   * Shrinks {@code file} to at most {@code size} bytes. Other files' writes run between the steps.
   */
  public static void truncateInSteps(StorageFile file, long size) {
    for (long current = file.getSize(); current > size; current -= STEP_BYTES) {
      file.truncate(Math.max(size, current - STEP_BYTES));
    }
  }
}
