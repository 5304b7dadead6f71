package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.SenderCheck;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.storage.NodeStorage;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a stale witness: one that matches the node's disk, although the node has since run with
 * another witness, on this machine or another.
 *
 * <p>Such a run can vote only after all other voters have answered it, and so have recorded its
 * higher generation. They drop the messages of a lower one and tell its sender, which then recovers
 * all its replicas under a new generation. Thread-safe. See journal/witness.md.
 */
final class WitnessCheck implements SenderCheck {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessCheck.class);

  /** The increment is random, so that two witnesses do not reach the same generation. */
  private static final int MAX_GENERATION_INCREMENT = 1 << 20;

  private final Node node;
  private final NodeStorage storage;
  private final List<Replicas> replicasByLoop;
  private volatile long generation;

  /** Confined to loop 0. */
  private boolean isRenewing;

  WitnessCheck(Node node, NodeStorage storage, List<Replicas> replicasByLoop) {
    this.node = node;
    this.storage = storage;
    this.replicasByLoop = replicasByLoop;
    this.generation = storage.getWal().getWitnessGeneration();
  }

  void install() {
    node.getLoops().forEach(loop -> loop.getMessenger().setSenderCheck(this));
    EngineLoop firstLoop = node.getLoops().getFirst();
    firstLoop
        .getMessenger()
        .register(
            MessageType.STALE_WITNESS,
            (peerId, _, _, body) -> renewGeneration(firstLoop, peerId, body.readLong()));
  }

  @Override
  public long getGeneration() {
    return generation;
  }

  @Override
  public boolean acceptSender(EngineLoop loop, int senderNode, long senderGeneration) {
    long highest = storage.getPeerGenerations().recordGeneration(senderNode, senderGeneration);
    if (senderGeneration < highest) {
      loop.getMessenger().sendToLoop(senderNode, 0, MessageType.STALE_WITNESS).writeLong(highest);
    }
    return senderGeneration == highest;
  }

  /** Two nodes can each know that the other's witness is stale. */
  @Override
  public boolean isAlwaysAccepted(int typeId) {
    return typeId == MessageType.STALE_WITNESS.id();
  }

  private void renewGeneration(EngineLoop firstLoop, int peerId, long highest) {
    if (isRenewing || highest <= generation) {
      return;
    }
    LOG.warn(
        "Node {} has seen this node with a later witness, so the data directory may be outdated; all replicas recover from their peers",
        peerId);
    isRenewing = true;
    long renewed = highest + firstLoop.getRandom().nextInt(1, MAX_GENERATION_INCREMENT);
    AtomicInteger remainingLoopCount = new AtomicInteger(replicasByLoop.size());
    node.broadcast(
        loop -> {
          replicasByLoop.get(loop.getIndex()).restartRecovery();
          if (remainingLoopCount.decrementAndGet() == 0) {
            firstLoop.execute(() -> adoptGeneration(renewed));
          }
        });
  }

  private void adoptGeneration(long renewed) {
    storage.getWal().setWitnessGeneration(renewed);
    generation = renewed;
    isRenewing = false;
  }
}
