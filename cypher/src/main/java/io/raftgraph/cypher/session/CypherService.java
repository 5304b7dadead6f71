package io.raftgraph.cypher.session;

import io.raftgraph.cypher.error.CypherException;
import org.jspecify.annotations.Nullable;

/** Runs Cypher on one node. Thread-safe. */
public interface CypherService {
  /**
   * Authenticates a caller, without blocking. If an event loop calls this, that loop coordinates
   * the session's reads and writes.
   *
   * @param token the access token, without a scheme; ignored while authentication is disabled
   * @throws CypherException if {@code token} is invalid, or the node cannot check it yet
   */
  CypherSession openSession(@Nullable String token, String clientAddress);

  /** Returns the memory limit of one statement, which also applies to its encoded output. */
  long getMaxMemoryBytes();
}
