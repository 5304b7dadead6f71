package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.ManifestRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Asks the peers of a replica for their manifests. A silent peer delays the result only briefly.
 */
final class ManifestQuery {
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);
  private static final long LATE_REPLY_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private final List<Manifest> manifests = new ArrayList<>();
  private final Consumer<List<Manifest>> onResult;
  private Consumer<Manifest> onLateManifest = _ -> {};
  private int pendingCount;
  private boolean isFinished;

  private ManifestQuery(int peerCount, Consumer<List<Manifest>> onResult) {
    this.pendingCount = peerCount;
    this.onResult = onResult;
  }

  static ManifestQuery start(
      Receiver receiver, List<Integer> peers, long index, Consumer<List<Manifest>> onResult) {
    EngineLoop loop = receiver.loop();
    ManifestQuery query = new ManifestQuery(peers.size(), onResult);
    if (peers.isEmpty()) {
      loop.runNextCycle(query::deliverManifests);
    }
    for (int peer : peers) {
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
                    query.manifests.add(Manifest.read(reply));
                    if (query.isFinished) {
                      query.onLateManifest.accept(query.manifests.getLast());
                    } else if (query.manifests.getLast().isLeader()) {
                      loop.schedule(LATE_REPLY_TIMEOUT_NS, query::deliverManifests);
                    }
                    query.countAnswer();
                  },
                  _ -> query.countAnswer()));
    }
    return query;
  }

  /** Passes each manifest that arrives after the result to {@code listener}. */
  void setLateManifestListener(Consumer<Manifest> listener) {
    onLateManifest = listener;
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
