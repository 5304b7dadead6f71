package io.raftgraph.client;

/**
 * Bounds the prompt retries of calls that a node refused for overload to a tenth of the successful
 * calls. Owned by the client's loop.
 */
final class RetryBudget {
  private static final int TOKENS_PER_RETRY = 10;
  private static final int MAX_TOKEN_COUNT = 20 * TOKENS_PER_RETRY;

  private int tokenCount = MAX_TOKEN_COUNT;

  void recordSuccess() {
    tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + 1);
  }

  boolean tryAcquireRetry() {
    if (tokenCount < TOKENS_PER_RETRY) {
      return false;
    }
    tokenCount -= TOKENS_PER_RETRY;
    return true;
  }
}
