package io.raftgraph.cypher.session;

import io.raftgraph.cypher.error.CypherException;
import java.util.Map;

/**
 * One caller's sequence of transactions. The caller's roles and token are checked again for each
 * statement and commit.
 *
 * <p>Only {@link #cancel} is thread-safe. {@link #run} and {@link #commit} block, and are meant for
 * a virtual thread; the other methods may also run on an event loop. Every failure is a {@link
 * CypherException}, and discards the open transaction.
 */
public interface CypherSession {
  /** Returns the name of the caller's credential; empty without authentication. */
  String getPrincipal();

  /** Throws unless the caller may still read. It leaves the open transaction as it is. */
  void checkAccess();

  /** Opens an explicit transaction. None may be open. */
  void begin(TransactionOptions options);

  /** Runs a statement in the open transaction, and returns after its last record. */
  StatementSummary run(String text, Map<String, Object> parameters, ResultConsumer consumer);

  /**
   * Runs a statement in a transaction of its own, and commits that after the last record. No
   * explicit transaction may be open.
   */
  StatementSummary run(
      String text,
      Map<String, Object> parameters,
      TransactionOptions options,
      ResultConsumer consumer);

  /**
   * Commits the open transaction, and returns its bookmark merged with those of its options. The
   * result is empty if there is neither.
   */
  String commit();

  /**
   * Discards the open transaction, if any, and ends the effect of {@link #cancel}. A listener must
   * call it when the connection ends, to free the transaction's memory.
   */
  void reset();

  /**
   * Fails the running statement, and every later call until {@link #reset}. It interrupts {@link
   * ResultConsumer#awaitDemand}. A write request that has been sent is not cancelled.
   */
  void cancel();
}
