package io.raftgraph.storage.file;

/** A file is truncated, or its content does not match its checksum. */
public final class CorruptFileException extends RuntimeException {
  private final String path;

  public CorruptFileException(String path, String problem) {
    super("corrupt file " + path + ": " + problem);
    this.path = path;
  }

  public String getPath() {
    return path;
  }
}
