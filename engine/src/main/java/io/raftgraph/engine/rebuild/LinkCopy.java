package io.raftgraph.engine.rebuild;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.RebuildLog;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.HalfPage;
import io.raftgraph.engine.wire.proto.LinkReply;
import io.raftgraph.engine.wire.proto.OutboxPage;
import io.raftgraph.engine.wire.proto.RebuildRead;
import io.raftgraph.graph.state.EdgeImage;
import io.raftgraph.graph.state.RebuildEvaluator;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Makes the halves that a rebuilding shard shares with one peer shard agree with the peer's. An
 * intact peer wins in both directions. Between two lost shards, each direction is won by the shard
 * that has the later mirror, and by its target if both have the same. Every call is repeated until
 * it succeeds.
 */
final class LinkCopy {
  private static final long CALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private final RebuildLog log;
  private final Replica replica;
  private final RebuildEvaluator evaluator;
  private final int peerShard;

  /** The node that rebuilds the peer, or {@link Topology#NO_NODE} if the peer is intact. */
  private final int peerSurvivor;

  private final EnumSet<EdgeDirection> copiedDirections = EnumSet.allOf(EdgeDirection.class);
  private long changedHalfCount;

  LinkCopy(RebuildLog log, int peerShard, int peerSurvivor) {
    this.log = log;
    this.replica = log.getReplica();
    this.evaluator = log.getEvaluator().getRebuildEvaluator();
    this.peerShard = peerShard;
    this.peerSurvivor = peerSurvivor;
  }

  int getPeerShard() {
    return peerShard;
  }

  long getChangedHalfCount() {
    return changedHalfCount;
  }

  /** Returns whether the peer decides this shard's halves of {@code direction}. */
  boolean isCopied(EdgeDirection direction) {
    return copiedDirections.contains(direction);
  }

  void chooseWinners(RebuildRecord.LinkVersions own, Runnable onChosen) {
    callPeer(
        MessageType.READ_LINK,
        RebuildRead.newBuilder(),
        LinkReply.parser(),
        reply -> {
          if (peerSurvivor == Topology.NO_NODE) {
            onChosen.run();
          } else if (reply.getRebuildEpoch() != log.getEpoch()) {
            scheduleRetry(() -> chooseWinners(own, onChosen));
          } else {

            if (own.sent() > reply.getReceivedVersion()) {
              copiedDirections.remove(EdgeDirection.OUT);
            }
            if (own.received() >= reply.getSentVersion()) {
              copiedDirections.remove(EdgeDirection.IN);
            }
            onChosen.run();
          }
        });
  }

  /** Deletes those {@code halves} whose other half the peer lacks. */
  void deleteOrphans(List<EdgeImage> halves, Runnable onDeleted) {
    WireWriter encoded = new WireWriter();
    halves.forEach(half -> half.toDeleted().encode(encoded));
    callPeer(
        MessageType.FIND_ORPHANS,
        RebuildRead.newBuilder().setHalves(HalfSource.toByteString(encoded)),
        HalfPage.parser(),
        reply -> {
          decodeHalves(reply).forEach(this::restoreHalf);
          log.continueWith(onDeleted);
        });
  }

  /** Copies the peer's halves and outbox, and then adopts its link position. */
  void copyHalves(Runnable onCopied) {
    Runnable copyOutbox = () -> readOutbox(0, new LinkedHashMap<>(), onCopied);
    if (copiedDirections.isEmpty()) {
      copyOutbox.run();
    } else {
      copyPage(RowPages.START, copyOutbox);
    }
  }

  private void copyPage(byte[] position, Runnable onLastPage) {
    callPeer(
        MessageType.SCAN_HALVES,
        RebuildRead.newBuilder()
            .setOutHalves(isCopied(EdgeDirection.IN))
            .setInHalves(isCopied(EdgeDirection.OUT))
            .setPosition(ByteString.copyFrom(position)),
        HalfPage.parser(),
        reply -> {
          byte[] nextPosition = reply.getNextPosition().toByteArray();
          decodeHalves(reply).forEach(half -> restoreHalf(half.toOtherHalf()));
          log.continueWith(
              nextPosition.length == 0 ? onLastPage : () -> copyPage(nextPosition, onLastPage));
        });
  }

  /**
   * {@code lastImages} gets the last mirror of each edge, because the earlier ones would only add
   * changes.
   */
  private void readOutbox(
      long afterVersion, Map<EdgeImage.Identity, EdgeImage> lastImages, Runnable onCopied) {
    callPeer(
        MessageType.READ_OUTBOX,
        RebuildRead.newBuilder().setAfterVersion(afterVersion),
        OutboxPage.parser(),
        reply -> {
          long version = Math.max(afterVersion, reply.getTrimmedVersion());
          WireReader mirrors = new WireReader(reply.getMirrors().toByteArray());
          // A peer that has lost this direction logs only new writes, which it sends as usual.
          while (isCopied(EdgeDirection.IN) && mirrors.hasRemaining()) {
            version = mirrors.readVarint();
            EdgeImage outHalf = EdgeImage.ofMirror(Slice.of(mirrors.readBytes()));
            lastImages.put(outHalf.identity(), outHalf.toOtherHalf());
          }
          if (isCopied(EdgeDirection.IN) && version < reply.getTailVersion()) {
            readOutbox(version, lastImages, onCopied);
            return;
          }
          lastImages.values().forEach(this::restoreHalf);
          log.getEvaluator().recordMirrorProgress(peerShard, 0, reply.getBookmarkPosition());
          evaluator.setLinkPositions(peerShard, 0, version);
          log.continueWith(onCopied);
        });
  }

  private void restoreHalf(EdgeImage half) {
    if (log.isActive() && evaluator.restoreHalf(half)) {
      changedHalfCount++;
      log.applyLargeEntry();
    }
  }

  private static List<EdgeImage> decodeHalves(HalfPage page) {
    return EdgeImage.decodeAll(new WireReader(page.getHalves().toByteArray()));
  }

  private <R> void callPeer(
      MessageType type, RebuildRead.Builder request, Parser<R> parser, Consumer<R> onReply) {
    long sentVersion = replica.getState().getLink(peerShard).getTrimmedVersion();
    ShardCall call =
        ShardCall.of(
            output ->
                output.writeMessage(
                    request.setCallerShard(replica.getShard()).setSentVersion(sentVersion).build()),
            reply -> log.runStep(() -> onReply.accept(reply.readMessage(parser))),
            _ -> scheduleRetry(() -> callPeer(type, request, parser, onReply)));
    EngineLoop loop = replica.getLoop();
    loop.getCalls()
        .callNodeThenLeader(peerSurvivor, peerShard, type, loop.getNowNs() + CALL_TIMEOUT_NS, call);
  }

  private void scheduleRetry(Runnable retry) {

    replica.getLoop().schedule(RETRY_DELAY_NS, () -> log.runStep(retry));
  }
}
