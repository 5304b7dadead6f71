package io.raftgraph.server;

import static java.util.Objects.requireNonNull;

import io.raftgraph.graph.log.EntryCompression;
import io.raftgraph.server.api.ApiMethods;
import io.raftgraph.server.loop.ThreadScheduling;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.LoggerFactory;

/**
 * Initializes independent libraries in parallel, to shorten a node's start. See journal/restart.md.
 */
public final class LibraryPreloader {
  private static final List<Thread> THREADS = new CopyOnWriteArrayList<>();

  private LibraryPreloader() {}

  public static void startThreads() {
    startThread(LoggerFactory::getILoggerFactory);
    startThread(() -> requireNonNull(ApiMethods.ALL));
    startThread(
        () -> {
          EntryCompression.loadLibrary();
          ThreadScheduling.unbind();
        });
  }

  /** Must precede other use of those libraries, because cyclic class initializers can deadlock. */
  public static void awaitThreads() throws InterruptedException {
    for (Thread thread : THREADS) {
      thread.join();
    }
  }

  private static void startThread(Runnable initializer) {
    THREADS.add(Thread.ofPlatform().name("preload").daemon().start(initializer));
  }
}
