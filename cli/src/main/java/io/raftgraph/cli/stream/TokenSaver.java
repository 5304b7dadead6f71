package io.raftgraph.cli.stream;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a resume file behind the output: it has a shard's start before the shard's first line is
 * written, and a later token only once that token's lines are safe. Thread-safe.
 */
final class TokenSaver {
  private final LineOutput output;
  private final @Nullable ResumeFile file;
  private final Map<Integer, String> printedTokens;
  private final Map<Integer, String> unsavedStartTokens = new ConcurrentHashMap<>();

  /** The content of {@code file}, and the lock for writing it. */
  private final Map<Integer, String> savedTokens;

  private CompletableFuture<?> lastSave = CompletableFuture.completedFuture(null);

  TokenSaver(LineOutput output, @Nullable ResumeFile file, Map<Integer, String> savedTokens) {
    this.output = output;
    this.file = file;
    this.printedTokens = new ConcurrentHashMap<>(savedTokens);
    this.savedTokens = new HashMap<>(savedTokens);
  }

  /** Reports a token that follows no change or row. A shard's first token is its start. */
  void recordHeartbeat(int shard, String token) {
    if (!printedTokens.containsKey(shard)) {
      unsavedStartTokens.put(shard, token);
    }
  }

  /** Must precede each write of lines, because another run would resolve {@code --from} again. */
  void saveStartTokens() {
    if (!unsavedStartTokens.isEmpty()) {
      synchronized (savedTokens) {
        unsavedStartTokens.forEach(savedTokens::putIfAbsent);
        unsavedStartTokens.clear();
        saveTokens(Map.of());
      }
    }
  }

  void recordPrintedToken(int shard, String token) {
    printedTokens.put(shard, token);
  }

  /** Completes once the printed lines are safe, and the file has their tokens. Does not block. */
  synchronized CompletableFuture<?> flushTokens() {
    Map<Integer, String> tokens = Map.copyOf(printedTokens);
    CompletableFuture<?> sync = output.syncOutput();
    if (file == null) {
      return sync;
    }
    lastSave =
        lastSave.runAfterBothAsync(sync, () -> saveTokens(tokens), Thread::startVirtualThread);
    return lastSave.copy();
  }

  private void saveTokens(Map<Integer, String> tokens) {
    synchronized (savedTokens) {
      savedTokens.putAll(tokens);
      try {
        if (file != null) {
          file.saveTokens(savedTokens);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
