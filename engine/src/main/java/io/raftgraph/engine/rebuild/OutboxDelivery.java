package io.raftgraph.engine.rebuild;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.RebuildLog;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.state.MirrorBatchHeader;
import io.raftgraph.graph.state.MirrorLink;
import io.raftgraph.graph.state.MirrorLink.OutboxPosition;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.concurrent.TimeUnit;

/**
 * Sends an intact shard the mirrors that a rebuilding shard knows to be committed. Their writes may
 * have been acknowledged with {@code wait_for: SOURCE}, and {@link LinkCopy} would undo them. The
 * target skips the mirrors that it has, so a delivery can be repeated.
 *
 * <p>Later mirrors are not sent, because the target may have other ones with the same versions.
 */
final class OutboxDelivery {
  private static final int BATCH_BYTES = 256 << 10;
  private static final long CALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private final RebuildLog log;
  private final int targetShard;
  private final MirrorLink link;
  private final long lastConfirmedVersion;

  OutboxDelivery(RebuildLog log, int targetShard, long lastConfirmedVersion) {
    this.log = log;
    this.targetShard = targetShard;
    link = log.getReplica().getState().getLink(targetShard);
    this.lastConfirmedVersion = lastConfirmedVersion;
  }

  /** Runs {@code onEnded} in a later cycle, once the target has saved or refused the mirrors. */
  void deliverMirrors(Runnable onEnded) {
    sendBatch(link.getHead(), onEnded);
  }

  private void sendBatch(OutboxPosition start, Runnable onEnded) {
    OutboxPosition end = link.advancePosition(start, lastConfirmedVersion, BATCH_BYTES);
    if (end.offset() == start.offset()) {
      log.continueWith(onEnded);
      return;
    }
    // A copy, because a retransmission may follow a later rebuild that has emptied the outbox.
    WireWriter batch = new WireWriter();
    new MirrorBatchHeader(log.getReplica().getShard(), log.getEpoch(), 0, start.version(), false, 0)
        .encode(batch);
    link.sendMirrors(start, end, batch);

    EngineLoop loop = log.getReplica().getLoop();
    ShardCall call =
        ShardCall.of(
            request -> request.writeRaw(batch.array(), 0, batch.size()),
            reply -> {
              var _ = reply.readVarint();
              boolean isAccepted = reply.readBoolean();
              log.runStep(isAccepted ? () -> sendBatch(end, onEnded) : onEnded);
            },
            _ -> loop.schedule(RETRY_DELAY_NS, () -> log.runStep(() -> sendBatch(start, onEnded))));
    loop.getCalls()
        .callLeader(targetShard, MessageType.MIRROR_BATCH, loop.getNowNs() + CALL_TIMEOUT_NS, call);
  }
}
