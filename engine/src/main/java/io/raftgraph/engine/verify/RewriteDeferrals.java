package io.raftgraph.engine.verify;

import io.raftgraph.engine.mirror.InboundFlush;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.graph.state.EdgeListId;
import io.raftgraph.graph.state.Evaluator;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Defers, during one term of leadership, the deletions of in edges that a source shard may rewrite,
 * until that shard confirms a flush. Each deferral is a system value, so later leaders resume it.
 */
final class RewriteDeferrals {
  /** Followed by a term and a counter. Holds the source shard, then pairs of target and label. */
  private static final String KEY_PREFIX = "rewrite-deferral/";

  private final Replica leader;
  private final Evaluator evaluator;
  private final InboundFlush flush;
  private long deferralCount;
  private boolean isClosed;

  RewriteDeferrals(Replica leader, InboundFlush flush) {
    this.leader = leader;
    this.flush = flush;
    evaluator = leader.getEvaluator();
    evaluator
        .listSystemValues(KEY_PREFIX)
        .forEach((key, value) -> startDeferral(key, value.bytes()));
  }

  /**
   * Logs a deferral in the open entry. The leader of {@code sourceShard} must already hold its
   * flush lock, and must not rewrite before that entry commits.
   */
  void addDeferral(int sourceShard, Collection<EdgeListId> inLists) {
    if (inLists.isEmpty()) {
      return;
    }
    WireWriter output = new WireWriter().writeVarint(sourceShard);
    for (EdgeListId list : inLists) {
      list.vertex().writeDelimited(output);
      list.label().writeDelimited(output);
    }
    String key = KEY_PREFIX + leader.getTerm() + "/" + deferralCount++;
    byte[] encoded = output.toByteArray();
    evaluator.setSystemValue(key, encoded);
    startDeferral(key, encoded);
  }

  void close() {
    isClosed = true;
  }

  private void startDeferral(String key, byte[] encoded) {
    WireReader input = new WireReader(encoded);
    int sourceShard = input.readVarint32();
    List<EdgeListId> lists = new ArrayList<>();
    while (input.hasRemaining()) {
      Slice target = Slice.of(input.readBytes());
      lists.add(new EdgeListId(target, EdgeDirection.IN, Slice.of(input.readBytes())));
    }
    Runnable resumeDeletions = evaluator.deferDeletions(lists);
    // A deletion whose flush has ended may still wait for a writable leader, in the same queue.
    Waiter onWritable = Waiter.of(() -> endDeferral(key, resumeDeletions), () -> {});
    leader
        .getLoop()
        .runNextCycle(() -> flush.awaitSource(sourceShard, () -> leader.awaitWritable(onWritable)));
  }

  private void endDeferral(String key, Runnable resumeDeletions) {
    if (!isClosed) {
      evaluator.setSystemValue(key, null);
      resumeDeletions.run();
    }
  }
}
