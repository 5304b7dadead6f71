package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.shard.Replicas.ReplicaCallHandler;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.MissingPages;
import io.raftgraph.protocol.wire.WireReader;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * Delays the calls of one type until the snapshot pages of their lookups are cached, because an
 * evaluation cannot be aborted. The calls of a shard keep their order. Owned by one loop.
 */
public final class PageGate implements ReplicaCallHandler {
  /** Makes the lookups of a request; see {@link io.raftgraph.graph.state.LookupProbe}. */
  @FunctionalInterface
  public interface Probe {
    void probeRequest(ShardState state, WireReader request, MissingPages pages);
  }

  private static final class WaitingCall {
    final Runnable task;
    boolean isReady;

    WaitingCall(Runnable task) {
      this.task = task;
    }
  }

  private final Probe probe;
  private final ReplicaCallHandler handler;

  /** Has no empty queue. */
  private final Map<Replica, ArrayDeque<WaitingCall>> callsByReplica = new HashMap<>();

  PageGate(Probe probe, ReplicaCallHandler handler) {
    this.probe = probe;
    this.handler = handler;
  }

  @Override
  public void onCall(Replica replica, Caller caller, WireReader request) {
    if (!(replica.isLeader() && replica.isPartiallyCached())
        && (callsByReplica.isEmpty() || !callsByReplica.containsKey(replica))) {
      handler.onCall(replica, caller, request);
      return;
    }
    byte[] copy = request.readRaw(request.remaining());
    WaitingCall call = new WaitingCall(() -> handler.onCall(replica, caller, new WireReader(copy)));
    ArrayDeque<WaitingCall> calls =
        callsByReplica.computeIfAbsent(replica, _ -> new ArrayDeque<>());
    calls.add(call);
    replica.runWhenCached(
        (state, pages) -> probe.probeRequest(state, new WireReader(copy), pages),
        () -> {
          call.isReady = true;
          while (!calls.isEmpty() && calls.element().isReady) {
            calls.remove().task.run();
          }
          if (calls.isEmpty()) {
            callsByReplica.remove(replica, calls);
          }
        });
  }
}
