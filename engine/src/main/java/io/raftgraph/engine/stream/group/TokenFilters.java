package io.raftgraph.engine.stream.group;

import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.SubscribeRequest;

/**
 * Binds the tokens of a filtered stream to its filter, whose dropped changes they cover. The digest
 * is in the high bits of {@link ResumeToken#run}, which released clients preserve. A group stores
 * its tokens without it. See journal/filters-in-tokens.md.
 */
public final class TokenFilters {
  public static final int MIN_FEATURE_LEVEL = 2;

  /** A group's runs count the snapshots of one shard. */
  private static final long RUN_MASK = (1L << 24) - 1;

  private static final long DIGEST_FLAG = 1L << 62;

  private TokenFilters() {}

  /** Throws {@code CONDITION_FAILED} if the token of {@code request} is of another filter. */
  static void checkFilter(ResumeToken token, SubscribeRequest request) {
    if (hasDigest(token)
        && !request.getUpdateFilter()
        && (token.run() & ~RUN_MASK) != computeDigest(GroupFilter.fromRequest(request))) {
      throw new RaftGraphException(
          ErrorCode.CONDITION_FAILED,
          "token is of a stream with other operations or labels, and has passed the changes that those left out; repeat that filter, start again with from=snapshot, or set update_filter to apply the new filter to later changes only. A client, command line or Kafka connector of release 0.4.0 or older must be upgraded for that");
    }
  }

  /** Returns {@code token} as one of the stream of {@code request}. */
  public static ResumeToken bindFilter(
      ResumeToken token, SubscribeRequest request, int featureLevel) {
    return bindFilter(token, GroupFilter.fromRequest(request), featureLevel);
  }

  static ResumeToken bindFilter(ResumeToken token, GroupFilter filter, int featureLevel) {
    long run = removeDigest(token).run();
    return (featureLevel < MIN_FEATURE_LEVEL && !hasDigest(token)) || run > RUN_MASK
        ? token
        : token.withRun(computeDigest(filter) | run);
  }

  static ResumeToken removeDigest(ResumeToken token) {
    return hasDigest(token) ? token.withRun(token.run() & RUN_MASK) : token;
  }

  private static boolean hasDigest(ResumeToken token) {
    return (token.run() & DIGEST_FLAG) != 0;
  }

  /** Returns 0 without a filter. */
  private static long computeDigest(GroupFilter filter) {
    long digest = filter.computeDigest();
    return digest == 0 ? 0 : (DIGEST_FLAG | digest >>> 2) & ~RUN_MASK;
  }
}
