package io.raftgraph.engine.query;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.Messenger;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.ReplicaListener;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Answers the probes of {@link TermCollector} with the terms of all current replicas of this node.
 * Each loop publishes its replicas' terms, so any loop can answer without a hand-off.
 *
 * <p>A term is published in the call that changes it. A vote or an acknowledgement in that term is
 * sent only after a later event, its WAL sync. So no report shows a term older than a vote.
 */
final class TermReporter implements ReplicaListener {
  static final MessageType PROBE = new MessageType(82);
  static final MessageType REPORT = new MessageType(83);

  /** By shard; 0 unless this node has a current replica. */
  private final AtomicLongArray terms;

  TermReporter(int shardCount) {
    this.terms = new AtomicLongArray(shardCount);
  }

  void register(EngineLoop loop) {
    loop.getServices().get(Replicas.class).addListener(this);
    Messenger messenger = loop.getMessenger();
    messenger.register(
        PROBE,
        (senderNode, senderLoop, _, probe) ->
            writeReport(probe, messenger.sendToLoop(senderNode, senderLoop, REPORT)));
  }

  @Override
  public void onRoleChanged(Replica replica) {
    if (!replica.isMetadataGroup()) {
      terms.set(replica.getShard(), replica.isCurrent() ? replica.getTerm() : 0);
    }
  }

  private void writeReport(WireReader probe, WireWriter report) {
    report.writeRaw(probe.array(), probe.position(), probe.remaining());
    for (int shard = 0; shard < terms.length(); shard++) {
      long term = terms.get(shard);
      if (term != 0) {
        report.writeVarint(shard).writeVarint(term);
      }
    }
  }
}
