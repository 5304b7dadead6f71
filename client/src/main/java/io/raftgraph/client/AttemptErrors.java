package io.raftgraph.client;

import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.MutationResult;

/**
 * Combines the errors of a request's attempts into one that is true of all of them. Per mutation,
 * an applied or finally rejected result outranks an unknown one, which outranks a refusal.
 */
final class AttemptErrors {
  private AttemptErrors() {}

  /**
   * @param earlier the combined error of all previous attempts
   */
  static ErrorDetail mergeErrors(ErrorDetail earlier, ErrorDetail latest) {
    // The last attempt often reaches a dead node, or has too little time left to learn the cause.
    if (earlier.getCode() == ErrorCode.NO_QUORUM
        && latest.getCode() == ErrorCode.UNAVAILABLE
        && latest.getResultsCount() == 0) {
      return earlier;
    }
    int resultCount = Math.max(earlier.getResultsCount(), latest.getResultsCount());
    if (resultCount == 0) {
      return getPrecedence(earlier.getCode()) > getPrecedence(latest.getCode())
              || latest.getCode() == ErrorCode.OUTCOME_UNKNOWN
          ? createUnknownError(latest)
          : latest;
    }
    boolean isLatestPartial = latest.getResultsCount() > 0;
    ErrorDetail.Builder merged = (isLatestPartial ? latest : earlier).toBuilder();
    boolean hasFailedResult = false;
    boolean mayHaveAppliedMore = false;
    for (int index = 0; index < resultCount; index++) {
      MutationResult reported = merged.getResults(index);
      MutationResult other =
          getResult(isLatestPartial ? earlier : latest, index, reported.getShard());
      MutationResult result = getPrecedence(other) > getPrecedence(reported) ? other : reported;
      merged.setResults(index, result);
      hasFailedResult |= result.hasErrorCode();
      mayHaveAppliedMore |=
          result.getErrorCode() == ErrorCode.OUTCOME_UNKNOWN && !result.equals(reported);
    }
    // Success needs a bookmark, which only an attempt that reaches every shard returns.
    if (!hasFailedResult) {
      return createUnknownError(latest);
    }
    return (mayHaveAppliedMore ? merged.mergeFrom(createUnknownError(latest)) : merged).build();
  }

  /** An error without results applies to every mutation. */
  private static MutationResult getResult(ErrorDetail error, int index, int shard) {
    return index < error.getResultsCount()
        ? error.getResults(index)
        : MutationResult.newBuilder().setShard(shard).setErrorCode(error.getCode()).build();
  }

  private static int getPrecedence(MutationResult result) {
    return result.hasErrorCode() ? getPrecedence(result.getErrorCode()) : Integer.MAX_VALUE;
  }

  private static int getPrecedence(ErrorCode code) {
    if (Errors.isFinalRejection(code)) {
      return 2;
    }
    return code == ErrorCode.OUTCOME_UNKNOWN ? 1 : 0;
  }

  private static ErrorDetail createUnknownError(ErrorDetail latest) {
    return Errors.createDetail(
        ErrorCode.OUTCOME_UNKNOWN,
        "the write may have been applied; retry it with the same request_id. Last failure: "
            + latest.getMessage());
  }
}
