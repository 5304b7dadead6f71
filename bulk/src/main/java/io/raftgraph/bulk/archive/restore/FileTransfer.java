package io.raftgraph.bulk.archive.restore;

import com.google.common.collect.Lists;
import com.google.protobuf.UnsafeByteOperations;
import io.raftgraph.bulk.archive.ChainReader;
import io.raftgraph.bulk.archive.TaskRunner;
import io.raftgraph.engine.archive.proto.ArchivedSnapshot;
import io.raftgraph.engine.archive.proto.Increment;
import io.raftgraph.protocol.v1.LogPoint;
import io.raftgraph.protocol.v1.WriteRestoreSnapshotRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Brings the staged files of some nodes to a {@link RestorePoint}. It reads each object once for
 * all replicas, and sends only what a node lacks, so it also resumes.
 */
final class FileTransfer {
  private static final int MAX_CONCURRENT_SNAPSHOTS = 16;
  private static final int MAX_CONCURRENT_READS = 32;

  /** A node writes the logs of different shards in this many concurrent calls. */
  private static final int LOG_CALLS_PER_NODE = 4;

  /** Bounds the memory of the increments that are read together. */
  private static final long MAX_WINDOW_BYTES = 64 << 20;

  private record SnapshotCopy(ArchivedSnapshot snapshot, List<TargetNode> nodes) {}

  private record LogCopy(TargetNode node, List<Integer> shards) {}

  private final RestorePoint point;
  private final ChainReader chain;
  private final List<TargetNode> nodes;
  private final TaskRunner tasks;

  FileTransfer(RestorePoint point, List<TargetNode> nodes, TaskRunner tasks) {
    this.point = point;
    this.chain = point.chain();
    this.nodes = nodes;
    this.tasks = tasks;
  }

  /** Reads and checks all objects that {@link #copyFiles} would send. */
  void verifyObjects() {
    tasks.runForEach(
        listCopies(this::needsSnapshot),
        MAX_CONCURRENT_SNAPSHOTS,
        copy -> chain.readSnapshot(copy.snapshot(), (_, _, _) -> {}));
    readLog(findStart(), (_, _) -> {});
  }

  void copyFiles() {
    tasks.runForEach(
        listCopies(this::needsSnapshot),
        MAX_CONCURRENT_SNAPSHOTS,
        copy -> copySnapshot(copy, false));
    copyLogs(findStart());
  }

  /** Sends the log after {@code start}, which every node has reached. */
  void copyLogs(Increment start) {
    List<LogCopy> copies = new ArrayList<>();
    for (TargetNode node : nodes) {
      int groupSize = Math.max(1, Math.ceilDiv(node.getShards().size(), LOG_CALLS_PER_NODE));
      Lists.partition(node.getShards(), groupSize)
          .forEach(shards -> copies.add(new LogCopy(node, shards)));
    }
    readLog(
        start,
        (ends, steps) ->
            tasks.runForEach(
                copies, copies.size(), copy -> copy.node().appendLogs(copy.shards(), ends, steps)));
  }

  /** Replaces the snapshots that later ones supersede. May run while later log is copied. */
  void refreshSnapshots() {
    for (SnapshotCopy copy :
        listCopies((node, shard) -> node.getSnapshotIndex(shard) < getIndex(getSnapshot(shard)))) {
      copySnapshot(copy, true);
    }
  }

  /** A log that ends before the last two snapshots is slower to replay than the last is to copy. */
  private boolean needsSnapshot(TargetNode node, int shard) {
    List<ArchivedSnapshot> snapshots = point.listSnapshots(shard);
    return node.getLastIndex(shard) < getIndex(snapshots.get(Math.max(0, snapshots.size() - 2)))
        || node.getLastIndex(shard) > point.ends().get(shard).getIndex();
  }

  private ArchivedSnapshot getSnapshot(int shard) {
    return point.listSnapshots(shard).getLast();
  }

  private static long getIndex(ArchivedSnapshot snapshot) {
    return snapshot.getPosition().getIndex();
  }

  private Stream<TargetNode> listHolders(int shard) {
    return nodes.stream().filter(node -> node.getShards().contains(shard));
  }

  private List<SnapshotCopy> listCopies(BiPredicate<TargetNode, Integer> isSelected) {
    return IntStream.range(0, point.ends().size())
        .mapToObj(
            shard ->
                new SnapshotCopy(
                    getSnapshot(shard),
                    listHolders(shard).filter(node -> isSelected.test(node, shard)).toList()))
        .filter(copy -> !copy.nodes().isEmpty())
        .toList();
  }

  private void copySnapshot(SnapshotCopy copy, boolean keepsLog) {
    chain.readSnapshot(
        copy.snapshot(),
        (offset, content, isLast) -> {
          WriteRestoreSnapshotRequest part =
              WriteRestoreSnapshotRequest.newBuilder()
                  .setShard(copy.snapshot().getShard())
                  .setPosition(copy.snapshot().getPosition())
                  .setOffset(offset)
                  .setContent(UnsafeByteOperations.unsafeWrap(content))
                  .setIsLast(isLast)
                  .setKeepsLog(keepsLog)
                  .build();
          tasks.runForEach(copy.nodes(), copy.nodes().size(), node -> node.writeSnapshot(part));
        });
  }

  /** Returns the last increment that all nodes have, once they have their snapshots. */
  private Increment findStart() {
    long[] indexes =
        IntStream.range(0, point.ends().size())
            .mapToLong(
                shard ->
                    listHolders(shard)
                        .mapToLong(
                            node ->
                                needsSnapshot(node, shard)
                                    ? getIndex(getSnapshot(shard))
                                    : node.getLastIndex(shard))
                        .min()
                        .orElse(Long.MAX_VALUE))
            .toArray();
    return chain.findStart(point.last().getNumber(), shard -> indexes[shard]);
  }

  /** {@code handler} receives consecutive steps, and the positions before the first of them. */
  private void readLog(
      Increment start, BiConsumer<List<LogPoint>, List<List<Increment.Range>>> handler) {
    Increment previous = start;
    while (previous.getNumber() < point.last().getNumber()) {
      Increment end = findWindowEnd(previous);
      List<Increment> window =
          tasks.mapItems(
              LongStream.rangeClosed(previous.getNumber() + 1, end.getNumber()).boxed().toList(),
              MAX_CONCURRENT_READS,
              number -> number == end.getNumber() ? end : chain.readIncrement(number));
      handler.accept(
          ChainReader.listEnds(previous), window.stream().map(point::trimRanges).toList());
      previous = end;
    }
  }

  /** Returns the last of the increments after {@code previous} that are read together. */
  private Increment findWindowEnd(Increment previous) {
    Increment last = point.last();
    long count = Math.min(MAX_CONCURRENT_READS, last.getNumber() - previous.getNumber());
    while (true) {
      long number = previous.getNumber() + count;
      Increment end = number == last.getNumber() ? last : chain.readIncrement(number);
      long sizeBytes = sumOffsets(end) - sumOffsets(previous);
      if (count == 1 || sizeBytes <= MAX_WINDOW_BYTES) {
        return end;
      }
      count = Math.max(1, count * MAX_WINDOW_BYTES / sizeBytes);
    }
  }

  private static long sumOffsets(Increment increment) {
    return ChainReader.listEnds(increment).stream().mapToLong(LogPoint::getOffset).sum();
  }
}
