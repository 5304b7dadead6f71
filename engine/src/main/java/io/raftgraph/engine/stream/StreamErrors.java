package io.raftgraph.engine.stream;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.SubscribeRequest;
import java.util.regex.Pattern;

/** The checks of stream and group requests, and the errors that several classes report. */
public final class StreamErrors {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._:@-]{1,128}");

  private StreamErrors() {}

  public static void checkName(String field, String name) {
    if (!NAME.matcher(name).matches()) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          field + " must have 1 to 128 characters from A-Z, a-z, 0-9 and ._:@-");
    }
  }

  /** Returns how many of {@code from}, {@code from_time_ms} and {@code token} are set. */
  public static int countStartFields(SubscribeRequest request) {
    if (request.getFrom() == SubscribeRequest.From.UNRECOGNIZED) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT, "from must be earliest, latest or snapshot");
    }
    return (request.getFromValue() == 0 ? 0 : 1)
        + (request.hasFromTimeMs() ? 1 : 0)
        + (request.getToken().isEmpty() ? 0 : 1);
  }

  public static void checkHistory(Replica replica, ResumeToken token) {
    if (token.historyId() != replica.getHistoryId()) {
      throw new RaftGraphException(
          ErrorCode.TOKEN_HISTORY_MISMATCH,
          "token is from another cluster, or from before a restore or a forced recovery; check the address, or start again with from=snapshot");
    }
  }

  /** Decodes {@code encodedToken}, which must belong to {@code shard}. */
  public static ResumeToken decodeToken(int shard, String encodedToken) {
    ResumeToken token = ResumeToken.decode(encodedToken);
    if (token.shard() != shard) {
      throw new RaftGraphException(
          ErrorCode.TOKEN_INVALID,
          "token belongs to shard "
              + token.shard()
              + ", not to shard "
              + shard
              + "; keep one token per shard");
    }
    if (token.isInSnapshot()) {
      SnapshotCursor.decode(token);
    }
    return token;
  }

  public static ErrorDetail createDivergedError(int shard) {
    return Errors.createDetail(
        ErrorCode.TOKEN_HISTORY_MISMATCH,
        "token names a position that the log of shard "
            + shard
            + " does not have; start again with from=snapshot");
  }

  /** Creates {@code TOKEN_EXPIRED}. {@code subject} names what is no longer retained. */
  public static ErrorDetail createExpiredError(String subject, ResumeToken earliest) {
    return Errors.createDetail(
            ErrorCode.TOKEN_EXPIRED,
            "shard "
                + earliest.shard()
                + " no longer retains "
                + subject
                + "; discard the state derived from this shard and start again with from=snapshot, or accept a gap and use earliest_token")
        .toBuilder()
        .setEarliestToken(earliest.encode())
        .build();
  }

  public static ErrorDetail createUnavailableError(int shard, String reason) {
    return Errors.createDetail(
        ErrorCode.UNAVAILABLE,
        "no reachable replica of shard " + shard + " " + reason + "; retry on another node");
  }

  /**
   * Reports {@code cause} in {@code status}. The error ends the stream if no other replica serves
   * it.
   */
  public static ErrorDetail recordScanFailure(EngineLoop loop, int shard, Exception cause) {
    return loop.getNode().getFailures().recordFailure("a stream of shard " + shard, cause);
  }

  public static ErrorDetail createFencedError(int shard, long epoch) {
    return Errors.createDetail(
        ErrorCode.FENCED,
        "epoch "
            + Long.toUnsignedString(epoch)
            + " does not own shard "
            + shard
            + " in this group; stop the shard and call JoinGroup");
  }
}
