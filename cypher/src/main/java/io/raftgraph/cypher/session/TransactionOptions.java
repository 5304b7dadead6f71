package io.raftgraph.cypher.session;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.value.Null;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a transaction reads and commits.
 *
 * @param followerReads whether reads have the consistency {@code FOLLOWER} instead of {@code
 *     LEADER}
 * @param maxLagMs with {@code followerReads}: the highest lag of a replica that may answer
 * @param allowPartial whether a commit with several deciding vertices is allowed
 * @param timeout of each statement and of the commit; null selects the node's default
 * @param bookmarks of the writes that reads must see
 * @param readOnly whether a writing statement is refused
 */
public record TransactionOptions(
    boolean followerReads,
    @Nullable Long maxLagMs,
    boolean allowPartial,
    @Nullable Duration timeout,
    List<String> bookmarks,
    boolean readOnly) {
  public static final TransactionOptions DEFAULT =
      new TransactionOptions(false, null, false, null, List.of(), false);

  public TransactionOptions {
    if (maxLagMs != null && (!followerReads || maxLagMs < 0)) {
      throw new CypherException(
          ErrorKind.INVALID_REQUEST,
          "max_lag_ms must not be negative, and needs the consistency FOLLOWER");
    }
    if (timeout != null && !timeout.isPositive()) {
      throw new CypherException(ErrorKind.INVALID_REQUEST, "The timeout must be positive");
    }
  }

  /**
   * Reads {@code consistency}, {@code max_lag_ms} and {@code allow_partial} from a driver's
   * transaction metadata. Other entries belong to the application, and are ignored.
   */
  public static TransactionOptions parseMetadata(
      Map<String, Object> metadata,
      @Nullable Duration timeout,
      List<String> bookmarks,
      boolean readOnly) {
    String consistency = getEntry(metadata, "consistency", String.class, "a string");
    if (consistency != null && !List.of("LEADER", "FOLLOWER").contains(consistency)) {
      throw new CypherException(
          ErrorKind.INVALID_REQUEST,
          "consistency must be LEADER or FOLLOWER, but is " + CypherException.quote(consistency));
    }
    return new TransactionOptions(
        "FOLLOWER".equals(consistency),
        getEntry(metadata, "max_lag_ms", Long.class, "an integer"),
        Boolean.TRUE.equals(getEntry(metadata, "allow_partial", Boolean.class, "a boolean")),
        timeout,
        bookmarks,
        readOnly);
  }

  private static <T> @Nullable T getEntry(
      Map<String, Object> metadata, String name, Class<T> type, String typeName) {
    Object value = metadata.getOrDefault(name, Null.NULL);
    if (value != Null.NULL && !type.isInstance(value)) {
      throw new CypherException(ErrorKind.INVALID_REQUEST, name + " must be " + typeName);
    }
    return value == Null.NULL ? null : type.cast(value);
  }
}
