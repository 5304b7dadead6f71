package io.raftgraph.client;

/**
 * Bounds the prompt retries of calls that a node refused for overload to a share of the successful
 * calls. The share is a tenth while refusals arrive, and grows to a half after the last one. Owned
 * by the client's loop.
 */
final class RetryBudget {
  private static final int TOKENS_PER_RETRY = 10;
  private static final int MAX_TOKEN_COUNT = 20 * TOKENS_PER_RETRY;
  private static final int MAX_TOKENS_PER_SUCCESS = TOKENS_PER_RETRY / 2;

  /** Each such interval without a refusal adds one token per success. */
  private static final long GROWTH_INTERVAL_MS = 250;

  private int tokenCount = MAX_TOKEN_COUNT;
  private long lastRefusalMs;

  RetryBudget(long nowMs) {
    lastRefusalMs = nowMs;
  }

  void recordRefusal(long nowMs) {
    lastRefusalMs = nowMs;
  }

  void recordSuccess(long nowMs) {
    long earnedCount =
        Math.min(MAX_TOKENS_PER_SUCCESS, 1 + (nowMs - lastRefusalMs) / GROWTH_INTERVAL_MS);
    tokenCount = (int) Math.min(MAX_TOKEN_COUNT, tokenCount + earnedCount);
  }

  /** Makes a successful retry free, so that a backlog drains even without new calls. */
  void refundRetry() {
    tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + TOKENS_PER_RETRY);
  }

  boolean tryAcquireRetry() {
    if (tokenCount < TOKENS_PER_RETRY) {
      return false;
    }
    tokenCount -= TOKENS_PER_RETRY;
    return true;
  }
}
