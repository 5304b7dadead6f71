package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.ManifestRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Asks the peers of a replica for their manifests. A silent peer delays the result only briefly.
 */
final class ManifestQuery {
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);
  private static final long LATE_REPLY_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long CONNECT_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Receiver receiver;
  private final EngineLoop loop;
  private final long index;
  private final List<Manifest> manifests = new ArrayList<>();
  private final Consumer<List<Manifest>> onResult;
  private final List<Integer> unconnectedPeers = new ArrayList<>();
  private Consumer<Manifest> onLateManifest = _ -> {};
  private int pendingCount;
  private boolean isFinished;

  private ManifestQuery(
      Receiver receiver, int peerCount, long index, Consumer<List<Manifest>> onResult) {
    this.receiver = receiver;
    this.loop = receiver.loop();
    this.index = index;
    this.pendingCount = peerCount;
    this.onResult = onResult;
  }

  static ManifestQuery start(
      Receiver receiver, List<Integer> peers, long index, Consumer<List<Manifest>> onResult) {
    ManifestQuery query = new ManifestQuery(receiver, peers.size(), index, onResult);
    if (peers.isEmpty()) {
      query.loop.runNextCycle(query::deliverManifests);
    }
    for (int peer : peers) {
      if (!query.loop.getTopology().isConnected(peer)) {
        query.unconnectedPeers.add(peer);
      }
      query.callPeer(peer, query::countAnswer);
    }
    return query;
  }

  /**
   * Passes each manifest that arrives after the result to {@code listener}. While {@code isNeeded}
   * holds, it also asks the peers that connect later: a starting node may hear from the leader
   * first, which would then send everything.
   */
  void collectLateManifests(Consumer<Manifest> listener, BooleanSupplier isNeeded) {
    onLateManifest = listener;
    pollConnections(isNeeded);
  }

  private void pollConnections(BooleanSupplier isNeeded) {
    if (!isNeeded.getAsBoolean()) {
      return;
    }
    for (int peer : List.copyOf(unconnectedPeers)) {
      if (loop.getTopology().isConnected(peer)) {
        unconnectedPeers.remove(Integer.valueOf(peer));
        callPeer(peer, () -> {});
      }
    }
    if (!unconnectedPeers.isEmpty()) {
      loop.schedule(CONNECT_POLL_INTERVAL_NS, () -> pollConnections(isNeeded));
    }
  }

  private void callPeer(int peer, Runnable onAnswer) {
    loop.getCalls()
        .callNode(
            peer,
            receiver.shard(),
            MessageType.GET_MANIFEST,
            loop.getNowNs() + TIMEOUT_NS,
            ShardCall.of(
                request ->
                    request.writeMessage(
                        ManifestRequest.newBuilder()
                            .setEpoch(receiver.epoch())
                            .setIndex(index)
                            .build()),
                reply -> {
                  addManifest(Manifest.read(reply));
                  onAnswer.run();
                },
                _ -> onAnswer.run()));
  }

  private void addManifest(Manifest manifest) {
    manifests.add(manifest);
    if (isFinished) {
      onLateManifest.accept(manifest);
    } else if (manifest.isLeader()) {
      loop.schedule(LATE_REPLY_TIMEOUT_NS, this::deliverManifests);
    }
  }

  private void countAnswer() {
    if (--pendingCount == 0) {
      deliverManifests();
    }
  }

  private void deliverManifests() {
    if (!isFinished) {
      isFinished = true;
      onResult.accept(List.copyOf(manifests));
    }
  }
}
