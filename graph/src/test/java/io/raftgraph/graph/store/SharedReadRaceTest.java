package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.EdgeDirection.OUT;
import static io.raftgraph.graph.store.StoreFixtures.createVertexId;
import static io.raftgraph.graph.store.StoreFixtures.encodeAccount;
import static io.raftgraph.graph.store.StoreFixtures.encodeMessage;
import static io.raftgraph.graph.store.StoreFixtures.encodeProperty;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.ChecksummedFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/**
 * Real threads read a store while its owner applies entries, installs checkpoints, applies a batch
 * as in a repair, and replaces and closes it. Entry {@code i} adds edge {@code i} to every list,
 * deletes edge {@code i - DEGREE} and gives a marker vertex the version {@code i}. So every read
 * has exactly one right result.
 */
class SharedReadRaceTest {
  private static final int READER_COUNT = 3;
  private static final int ROUND_COUNT = 400;
  private static final int LIST_COUNT = 4;
  private static final int DEGREE = 150;
  private static final int ENTRIES_PER_NAME = 40;
  private static final Slice MARKER = encodeAccount("marker");
  private static final Slice LABEL = Slice.of("transfer");
  private static final Slice EMPTY = new Slice();

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<CompletableFuture<Void>> readers = new ArrayList<>();
  private final AtomicLong maxReadIndex = new AtomicLong();
  private final Random random = new Random(1);
  private volatile GraphStore store = new GraphStore();
  private volatile long appliedIndex;
  private volatile boolean isFinished;

  @Test
  void everySharedReadSeesExactlyOneAppliedIndex() {
    store.startSharing();
    try (threads) {
      for (int reader = 0; reader < READER_COUNT; reader++) {
        readers.add(CompletableFuture.runAsync(this::readUntilFinished, threads));
      }
      try {
        for (int round = 0; round < ROUND_COUNT; round++) {
          runRound();
        }
      } finally {
        isFinished = true;
      }
    } finally {
      store.close();
    }
    readers.forEach(CompletableFuture::join);
    assertThat(maxReadIndex).hasValue(appliedIndex);
  }

  private void runRound() {
    switch (random.nextInt(5)) {
      case 0 -> installCheckpoint();
      case 1 -> applyCopiedEntries();
      case 2 -> replaceStore();
      case 3 -> store.freeze().close();
      default -> {}
    }
    applyEntries();
    while (maxReadIndex.get() < appliedIndex
        && readers.stream().noneMatch(CompletableFuture::isDone)) {
      LockSupport.parkNanos(1);
    }
  }

  private void applyEntries() {
    for (int count = 1 + random.nextInt(20); count > 0; count--) {
      store.runUpdate(() -> writeEntry(appliedIndex + 1, store.getMutations()));
      appliedIndex = store.getVertexVersion(MARKER);
    }
  }

  private void installCheckpoint() {
    FrozenGraph frozen = store.freeze();
    CompletableFuture<Snapshot> written =
        CompletableFuture.supplyAsync(() -> writeSnapshot(frozen), threads);
    applyEntries();
    store.install(frozen, written.join());
    written.join().release();
    threads.execute(frozen::close);
  }

  private void applyCopiedEntries() {
    MutationBatch batch = new MutationBatch(store, new WireWriter());
    // A batch is accepted only if the store has all of its names.
    long lastIndex = Math.ceilDiv(appliedIndex, ENTRIES_PER_NAME) * ENTRIES_PER_NAME;
    for (long index = appliedIndex + 1; index <= lastIndex; index++) {
      writeEntry(index, batch);
    }
    assertThat(store.tryApplyBatch(batch.takeMutations())).isTrue();
    appliedIndex = lastIndex;
  }

  private void replaceStore() {
    GraphStore previous = store;
    Snapshot snapshot;
    try (FrozenGraph frozen = previous.freeze()) {
      snapshot = writeSnapshot(frozen);
    }
    // Readers keep trying the closed store until its replacement is published.
    if (random.nextBoolean()) {
      previous.close();
    } else {
      previous.stopSharing();
      CompletableFuture.runAsync(previous::close, threads).join();
    }
    store = new GraphStore(snapshot);
    snapshot.release();
    store.startSharing();
  }

  /** The last release overwrites the snapshot, so that a later read fails its checksum. */
  private static Snapshot writeSnapshot(FrozenGraph frozen) {
    ChecksummedFile file =
        StoreFixtures.createFile(StoreFixtures.writeSnapshot(frozen, Map.of(), Long.MAX_VALUE));
    return Snapshot.open(file, () -> file.content().fill((byte) 1));
  }

  private static void writeEntry(long index, GraphMutations target) {
    for (int list = 0; list < LIST_COUNT; list++) {
      Slice vertex = encodeAccount(list);
      target.putEdge(
          vertex, OUT, LABEL, encodeNeighbor(index), EMPTY, 0, index, encodeProperties(index));
      if (index > DEGREE) {
        target.deleteEdge(vertex, OUT, LABEL, encodeNeighbor(index - DEGREE), EMPTY);
      }
    }
    target.putVertex(MARKER, index, EMPTY);
  }

  private void readUntilFinished() {
    VertexCursor vertices = new VertexCursor();
    EdgeCursor edges = new EdgeCursor();
    EdgePrefetcher prefetcher = new EdgePrefetcher();
    while (!isFinished) {
      GraphStore graph = store;
      long minIndex = appliedIndex;
      if (!graph.tryBeginSharedRead()) {
        LockSupport.parkNanos(1);
        continue;
      }
      try {
        Slice vertex = encodeAccount(ThreadLocalRandom.current().nextInt(LIST_COUNT));
        prefetcher.addList(graph, vertex, OUT, LABEL, Long.MIN_VALUE, DEGREE);
        prefetcher.loadLists();
        long index = vertices.find(graph, MARKER) ? vertices.version() : 0;
        assertThat(index).isGreaterThanOrEqualTo(minIndex);
        checkList(edges.open(graph, vertex, OUT, LABEL), index);
        maxReadIndex.accumulateAndGet(index, Math::max);
      } finally {
        graph.endSharedRead();
      }
    }
  }

  private static void checkList(EdgeCursor edges, long lastIndex) {
    assertThat(edges.degree()).isEqualTo(Math.min(lastIndex, DEGREE));
    for (long index = lastIndex - edges.degree() + 1; index <= lastIndex; index++) {
      assertThat(edges.next()).isTrue();
      assertThat(edges.neighbor()).isEqualTo(encodeNeighbor(index));
      assertThat(edges.properties()).isEqualTo(encodeProperties(index));
    }
    assertThat(edges.next()).isFalse();
  }

  /** Neighbors sort by {@code index}. */
  private static Slice encodeNeighbor(long index) {
    return encodeMessage(createVertexId(getName(index), Long.toString(1_000_000 + index)));
  }

  private static Slice encodeProperties(long index) {
    return encodeProperty(getName(index), Long.toString(index));
  }

  private static String getName(long index) {
    return Long.toString(1_000_000 + Math.ceilDiv(index, ENTRIES_PER_NAME));
  }
}
