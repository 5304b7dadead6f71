package io.raftgraph.cypher.session;

import static java.util.Objects.requireNonNullElse;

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
 * @param requestId at most one of the transactions with this id writes; empty if there is none
 */
public record TransactionOptions(
    boolean followerReads,
    @Nullable Long maxLagMs,
    boolean allowPartial,
    @Nullable Duration timeout,
    List<String> bookmarks,
    boolean readOnly,
    String requestId) {
  /** Applications may already send {@code request_id} for tracing, in several transactions. */
  public static final String REQUEST_ID_ENTRY = "raftgraph_request_id";

  public static final TransactionOptions DEFAULT =
      new TransactionOptions(false, null, false, null, List.of(), false, "");

  private static final int MAX_REQUEST_ID_LENGTH = 1024;

  public TransactionOptions {
    if (maxLagMs != null && (!followerReads || maxLagMs < 0)) {
      throw new CypherException(
          ErrorKind.INVALID_REQUEST,
          "max_lag_ms must not be negative, and needs the consistency FOLLOWER");
    }
    if (timeout != null && !timeout.isPositive()) {
      throw new CypherException(ErrorKind.INVALID_REQUEST, "The timeout must be positive");
    }
    if (requestId.length() > MAX_REQUEST_ID_LENGTH) {
      throw new CypherException(
          ErrorKind.INVALID_REQUEST,
          "A request id has at most " + MAX_REQUEST_ID_LENGTH + " characters");
    }
  }

  /**
   * Reads {@code consistency}, {@code max_lag_ms}, {@code allow_partial} and {@link
   * #REQUEST_ID_ENTRY} from a driver's transaction metadata. Other entries belong to the
   * application, and are ignored.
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
        // The JavaScript driver sends every plain number as a float.
        metadata.get("max_lag_ms") instanceof Double lagMs && lagMs == Math.rint(lagMs)
            ? Long.valueOf(lagMs.longValue())
            : getEntry(metadata, "max_lag_ms", Long.class, "an integer"),
        Boolean.TRUE.equals(getEntry(metadata, "allow_partial", Boolean.class, "a boolean")),
        timeout,
        bookmarks,
        readOnly,
        requireNonNullElse(getEntry(metadata, REQUEST_ID_ENTRY, String.class, "a string"), ""));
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
