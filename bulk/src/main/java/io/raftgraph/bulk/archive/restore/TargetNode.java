package io.raftgraph.bulk.archive.restore;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.archive.NodeCaller;
import io.raftgraph.engine.archive.proto.Chain;
import io.raftgraph.engine.archive.proto.Increment;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.AppendRestoreLogRequest;
import io.raftgraph.protocol.v1.BeginRestoreRequest;
import io.raftgraph.protocol.v1.DescribeRestoreRequest;
import io.raftgraph.protocol.v1.DescribeRestoreResponse;
import io.raftgraph.protocol.v1.FinishRestoreRequest;
import io.raftgraph.protocol.v1.LogPoint;
import io.raftgraph.protocol.v1.NodeServiceGrpc;
import io.raftgraph.protocol.v1.WriteRestoreSnapshotRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** A node that receives files, and what it has of them. */
final class TargetNode {
  private static final int MAX_PART_BYTES = 1 << 20;

  /** A node admits at least one and a half requests of the maximum size, and may refuse more. */
  private static final int MAX_IN_FLIGHT_BYTES = Limits.MAX_REQUEST_BYTES * 3 / 2;

  private final NodeCaller caller;
  private final String address;
  private final List<Integer> shards;

  /** Only for the shards that have a snapshot. */
  private final Map<Integer, Long> snapshotIndexes = new ConcurrentHashMap<>();

  private final Map<Integer, Long> lastIndexes = new ConcurrentHashMap<>();
  private final Semaphore inFlightBytes = new Semaphore(MAX_IN_FLIGHT_BYTES, true);
  private volatile long sessionId;
  private volatile long runNumber;

  TargetNode(NodeCaller caller, String address, List<Integer> shards) {
    this.caller = caller;
    this.address = address;
    this.shards = shards;
  }

  List<Integer> getShards() {
    return shards;
  }

  /** Returns the number of the node's last run, as of its last description. */
  long getRunNumber() {
    return runNumber;
  }

  /** Returns 0 if the node has no files of {@code shard}. */
  long getSnapshotIndex(int shard) {
    return snapshotIndexes.getOrDefault(shard, 0L);
  }

  /** Returns 0 if the node has no files of {@code shard}. */
  long getLastIndex(int shard) {
    return lastIndexes.getOrDefault(shard, 0L);
  }

  DescribeRestoreResponse describeFiles() {
    return callNode(
        NodeServiceGrpc.getDescribeRestoreMethod(), DescribeRestoreRequest.getDefaultInstance());
  }

  /** Learns what the node has of {@code chain}, and returns whether it has any staged files. */
  boolean readProgress(long clusterId, Chain chain) {
    DescribeRestoreResponse files = describeFiles();
    if (files.getClusterId() != 0 && files.getClusterId() != clusterId) {
      throw new BulkException(
          "%s has files of cluster %x, but the archive is that of cluster %x; correct --dir, or empty the node's data directory"
              .formatted(address, files.getClusterId(), clusterId));
    }
    setProgress(files.getChainId() == chain.getId() ? files.getShardsList() : List.of());
    runNumber = files.getRunNumber();
    return files.getClusterId() != 0;
  }

  void beginSession(BeginRestoreRequest request) {
    DescribeRestoreResponse files =
        callNode(
            NodeServiceGrpc.getBeginRestoreMethod(),
            request.toBuilder().addAllShards(shards).build());
    setProgress(files.getShardsList());
    runNumber = files.getRunNumber();
    sessionId = request.getSessionId();
  }

  private void setProgress(List<DescribeRestoreResponse.Shard> stagedShards) {
    snapshotIndexes.clear();
    lastIndexes.clear();
    for (DescribeRestoreResponse.Shard shard : stagedShards) {
      snapshotIndexes.put(shard.getShard(), shard.getSnapshotIndex());
      lastIndexes.put(shard.getShard(), shard.getLastIndex());
    }
  }

  void writeSnapshot(WriteRestoreSnapshotRequest part) {
    callNode(
        NodeServiceGrpc.getWriteRestoreSnapshotMethod(),
        part.toBuilder().setSessionId(sessionId).build());
    if (part.getIsLast()) {
      snapshotIndexes.put(part.getShard(), part.getPosition().getIndex());
      if (!part.getKeepsLog()) {
        lastIndexes.put(part.getShard(), part.getPosition().getIndex());
      }
    }
  }

  /** Returns the records of those consecutive {@code ranges} that the node lacks. */
  private List<AppendRestoreLogRequest.Part> createParts(
      int shard, LogPoint start, List<Increment.Range> ranges) {
    List<AppendRestoreLogRequest.Part> parts = new ArrayList<>();
    ByteString records = ByteString.EMPTY;
    long firstIndex = start.getIndex() + 1;
    for (Increment.Range range : ranges) {
      if (range.getEnd().getIndex() > getLastIndex(shard)) {
        records = records.concat(range.getRecords());
      }
      // The node keeps incomplete parts in memory, so only small ranges are joined.
      if (records.isEmpty() || records.size() >= MAX_PART_BYTES) {
        parts.addAll(splitRecords(shard, firstIndex, records));
        records = ByteString.EMPTY;
        firstIndex = range.getEnd().getIndex() + 1;
      }
    }
    parts.addAll(splitRecords(shard, firstIndex, records));
    return parts;
  }

  private static List<AppendRestoreLogRequest.Part> splitRecords(
      int shard, long firstIndex, ByteString records) {
    List<AppendRestoreLogRequest.Part> parts = new ArrayList<>();
    for (int offset = 0; offset < records.size(); offset += MAX_PART_BYTES) {
      int end = Math.min(records.size(), offset + MAX_PART_BYTES);
      parts.add(
          AppendRestoreLogRequest.Part.newBuilder()
              .setShard(shard)
              .setFirstIndex(firstIndex)
              .setRecords(records.substring(offset, end))
              .setIsIncomplete(end < records.size())
              .build());
    }
    return parts;
  }

  /**
   * Appends to the logs of {@code selectedShards}.
   *
   * @param start by group: the position before the first of {@code steps}
   * @param steps consecutive ranges of all groups
   */
  void appendLogs(
      List<Integer> selectedShards, List<LogPoint> start, List<List<Increment.Range>> steps) {
    List<AppendRestoreLogRequest.Part> batch = new ArrayList<>();
    long batchBytes = 0;
    for (int shard : selectedShards) {
      List<Increment.Range> ranges = steps.stream().map(step -> step.get(shard)).toList();
      for (AppendRestoreLogRequest.Part part : createParts(shard, start.get(shard), ranges)) {
        if (batchBytes + part.getSerializedSize() > MAX_PART_BYTES && !batch.isEmpty()) {
          sendParts(batch);
          batchBytes = 0;
        }
        batch.add(part);
        batchBytes += part.getSerializedSize();
      }
    }
    if (!batch.isEmpty()) {
      sendParts(batch);
    }
    selectedShards.forEach(
        shard ->
            lastIndexes.merge(shard, steps.getLast().get(shard).getEnd().getIndex(), Math::max));
  }

  /** Throws if the node has restarted, or another run has taken it over. */
  void checkSession() {
    sendParts(new ArrayList<>());
  }

  private void sendParts(List<AppendRestoreLogRequest.Part> batch) {
    callNode(
        NodeServiceGrpc.getAppendRestoreLogMethod(),
        AppendRestoreLogRequest.newBuilder().setSessionId(sessionId).addAllParts(batch).build());
    batch.clear();
  }

  void finishFiles(FinishRestoreRequest request) {
    callNode(
        NodeServiceGrpc.getFinishRestoreMethod(),
        request.toBuilder().setSessionId(sessionId).build());
  }

  @CanIgnoreReturnValue
  private <Q extends MessageLite, R> R callNode(MethodDescriptor<Q, R> method, Q request) {
    int byteCount = Math.min(request.getSerializedSize(), MAX_IN_FLIGHT_BYTES);
    inFlightBytes.acquireUninterruptibly(byteCount);
    try {
      return caller.callNode(address, method, request);
    } catch (RaftGraphException e) {
      String message = e.getDetail().getMessage();
      throw message.contains(address)
          ? e
          : new RaftGraphException(
              e.getDetail().toBuilder().setMessage(address + ": " + message).build());
    } finally {
      inFlightBytes.release(byteCount);
    }
  }
}
