package io.raftgraph.storage.file;

/** A file is truncated or unreadable, or its content does not match its checksum. */
public final class CorruptFileException extends RuntimeException {
  private final String path;

  public CorruptFileException(String path, String problem) {
    super("corrupt file " + path + ": " + problem);
    this.path = path;
  }

  public CorruptFileException(String path, String problem, Throwable cause) {
    this(path, problem);
    initCause(cause);
  }

  /** Returns whether the read itself failed, so that the file's blocks must not be reused. */
  public boolean isUnreadable() {
    return getCause() != null;
  }

  public String getPath() {
    return path;
  }
}
