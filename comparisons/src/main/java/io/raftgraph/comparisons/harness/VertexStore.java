package io.raftgraph.comparisons.harness;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** A running cluster that stores the properties of accounts. */
public interface VertexStore extends Closeable {
  /** One thread's connections. Calls and callbacks run on that thread. */
  interface Writer {
    ScheduledExecutorService getExecutor();

    /** Saves {@code value} as a property of {@code account}, and reports whether that succeeded. */
    void writeVertex(int account, int value, Consumer<Boolean> callback);
  }

  /** A store with change notifications, whose nodes can be killed. */
  interface Watchable extends VertexStore {
    int CONSUMER_SET_COUNT = 5;
    int CONSUMERS_PER_SET = 60;

    /** Connects the consumers. Each set passes each written value to {@code listener} once. */
    Closeable startConsumers(IntConsumer listener) throws InterruptedException;

    /** Returns a node that leads at least one Raft group. */
    int findLeader() throws IOException, InterruptedException;

    void killNode(int node) throws IOException, InterruptedException;

    /** Returns when the node has rejoined. */
    void restartNode(int node) throws IOException, InterruptedException;
  }

  List<? extends Writer> getWriters();
}
