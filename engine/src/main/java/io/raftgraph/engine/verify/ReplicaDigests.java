package io.raftgraph.engine.verify;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.ReplicaListener;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.TaskGuard;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.FrozenState;
import io.raftgraph.graph.store.GraphDigest;
import io.raftgraph.graph.store.SnapshotSection;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ReplicaDigest;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.CorruptFileException;
import java.io.IOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Computes the digest of a replica in the background when it applies a marker entry. */
final class ReplicaDigests implements ReplicaListener {
  private static final long APPLY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(20);
  private static final int MAX_DIGESTS_PER_REPLICA = 4;

  private final Map<Integer, NavigableMap<Long, CompletableFuture<ReplicaDigest>>> digestsByShard =
      new HashMap<>();

  static void install(Replicas replicas) {
    ReplicaDigests digests = new ReplicaDigests();
    replicas.addListener(digests);
    replicas.registerCallHandler(MessageType.GET_REPLICA_DIGEST, digests::handleGetDigest);
    LeaderCalls.register(
        replicas,
        MessageType.LOG_DIGEST_MARKER,
        (leader, caller, _) -> {
          leader.getEvaluator().setSystemValue(SystemKeys.DIGEST_MARKER, new byte[0]);
          long index = leader.getLastEvaluatedIndex();
          LeaderCalls.awaitCommit(leader, caller, () -> caller.reply().writeLong(index));
        });
  }

  @Override
  public void onOpened(Replica replica) {
    NavigableMap<Long, CompletableFuture<ReplicaDigest>> digestsByIndex = new TreeMap<>();
    digestsByShard.put(replica.getShard(), digestsByIndex);
    replica
        .getState()
        .addSystemValueListener(
            (index, key, _) -> {
              if (key.equals(SystemKeys.DIGEST_MARKER)) {
                startDigest(replica, index, digestsByIndex);
              }
            });
  }

  @Override
  public void onStateReplaced(Replica replica) {
    onOpened(replica);
  }

  private static void startDigest(
      Replica replica,
      long index,
      NavigableMap<Long, CompletableFuture<ReplicaDigest>> digestsByIndex) {
    if (digestsByIndex.size() == MAX_DIGESTS_PER_REPLICA) {
      if (!digestsByIndex.firstEntry().getValue().isDone()) {
        return;
      }
      digestsByIndex.pollFirstEntry();
    }
    CompletableFuture<ReplicaDigest> digest = new CompletableFuture<>();
    digestsByIndex.put(index, digest);
    FrozenState frozen = replica.getState().freeze();
    EngineLoop loop = replica.getLoop();

    loop.runInBackground(
        Platform.Pool.BULK,
        () -> computeDigest(frozen),
        digest::complete,
        failure -> {
          if (!(failure instanceof CorruptFileException)) {
            new TaskGuard(replica, "a digest").recordFailure(failure);
          }
          digest.completeExceptionally(failure);
        });
  }

  private static ReplicaDigest computeDigest(FrozenState frozen)
      throws IOException, NoSuchAlgorithmException {
    try (frozen;
        var output =
            new DigestOutputStream(
                OutputStream.nullOutputStream(), MessageDigest.getInstance("SHA-256"))) {
      GraphDigest graph = GraphDigest.compute(frozen.graph());
      output.write(
          new WireWriter()
              .writeLong(graph.vertexHash())
              .writeLong(graph.outEdgeHash())
              .writeLong(graph.inEdgeHash())
              .toByteArray());
      for (SnapshotSection section : frozen.sections().values()) {
        section.writeTo(output);
      }
      return ReplicaDigest.newBuilder()
          .setDigest(HexFormat.of().formatHex(output.getMessageDigest().digest(), 0, 16))
          .setVertexCount(graph.vertexCount())
          .setEdgeCount(graph.outEdgeCount())
          .build();
    }
  }

  private void handleGetDigest(Replica replica, Caller caller, WireReader request) {
    long index = request.readLong();
    replica.awaitApplied(
        index,
        replica.getLoop().getNowNs() + APPLY_TIMEOUT_NS,
        Waiter.of(
            () -> sendDigest(index, caller),
            () ->
                caller.fail(ErrorCode.UNAVAILABLE, "the replica has not applied index " + index)));
  }

  private void sendDigest(long index, Caller caller) {
    var digest = requireNonNull(digestsByShard.get(caller.getShard())).get(index);
    if (digest == null) {
      caller.fail(
          ErrorCode.UNAVAILABLE,
          "the replica was being repaired, or too many digests are running; run verify again");
      return;
    }
    var _ =
        digest.whenComplete(
            (result, failure) -> {
              if (failure == null) {
                caller.reply().writeMessage(result);
              } else {
                caller.fail(
                    ErrorCode.UNAVAILABLE,
                    "the replica is unreadable: " + failure.getClass().getSimpleName());
              }
            });
  }
}
