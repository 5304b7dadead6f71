package io.raftgraph.engine.shard;

import io.raftgraph.graph.store.OffHeapCache;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.Entry;
import java.util.List;

/** A log and a view without Raft. Its applied first entry, of term 1, is a configuration. */
public final class FakeReplica implements AutoCloseable {
  private final AppliedState applied = AppliedState.createEmpty(0, 1);
  private final PublishedLog log = new PublishedLog();
  private final OffHeapCache cache = new OffHeapCache(1 << 20, 1);
  private final ReplicaView view;

  public FakeReplica(List<Integer> voters, List<Integer> learners) {
    installSnapshot(new Configuration(1, voters, learners));
    view = new ReplicaView(applied, log, cache);
  }

  public ReplicaView getView() {
    return view;
  }

  public void appendNoOp(long term, long index) {
    log.appendEntry(new Entry(index, term, Entry.NO_OP, new byte[0]));
  }

  public void appendConfiguration(Configuration configuration) {
    log.appendEntry(createEntry(configuration));
  }

  /** Replaces the log by a snapshot of term 1 that ends with {@code configuration}. */
  public void installSnapshot(Configuration configuration) {
    applied.apply(ReplicaRaftHost.toLogEntry(createEntry(configuration)));
    log.replaceEntries(applied, List.of());
  }

  @Override
  public void close() {
    applied.close();
    cache.close();
  }

  private static Entry createEntry(Configuration configuration) {
    return new Entry(configuration.index(), 1, Entry.CONFIGURATION, configuration.encode());
  }
}
