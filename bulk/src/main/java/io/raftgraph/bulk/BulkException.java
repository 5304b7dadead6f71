package io.raftgraph.bulk;

/**
 * An expected failure of an import, export, backup or restore. Its message is meant for the user.
 */
public final class BulkException extends RuntimeException {
  public BulkException(String message) {
    super(message);
  }
}
