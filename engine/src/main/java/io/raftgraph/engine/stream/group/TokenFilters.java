package io.raftgraph.engine.stream.group;

import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.SubscribeRequest;

/**
 * Binds the tokens of a filtered stream without a group to its filter, whose dropped changes they
 * cover. The digest takes the place of {@link ResumeToken#run}, which released clients preserve.
 * See journal/filters-in-tokens.md.
 */
public final class TokenFilters {
  private static final int MIN_FEATURE_LEVEL = 2;

  /** Marks a run as a digest. A group's runs count up from 1. */
  private static final long DIGEST_FLAG = 1L << 48;

  private TokenFilters() {}

  /** Throws {@code CONDITION_FAILED} if the token of {@code request} is of another filter. */
  static void checkFilter(ResumeToken token, SubscribeRequest request) {
    if (hasDigest(token) && !request.getUpdateFilter() && token.run() != computeDigest(request)) {
      throw new RaftGraphException(
          ErrorCode.CONDITION_FAILED,
          "token is of a stream with other operations or labels, and has passed the changes that those left out; repeat that filter, start again with from=snapshot, or set update_filter to apply the new filter to later changes only");
    }
  }

  /** Returns {@code start} as the first token of the stream of {@code request}. */
  public static ResumeToken bindFilter(
      ResumeToken start, SubscribeRequest request, int featureLevel) {
    // A token with a group's run may be acknowledged, so it keeps that run.
    if (!hasDigest(start) && (start.run() != 0 || featureLevel < MIN_FEATURE_LEVEL)) {
      return start;
    }
    return start.withRun(request.getGroup().isEmpty() ? computeDigest(request) : 0);
  }

  private static boolean hasDigest(ResumeToken token) {
    return token.run() >= DIGEST_FLAG;
  }

  /** Returns 0 without a filter. */
  private static long computeDigest(SubscribeRequest request) {
    long digest = GroupFilter.fromRequest(request).computeDigest();
    return digest == 0 ? 0 : DIGEST_FLAG | (digest >>> (Long.SIZE - 48));
  }
}
