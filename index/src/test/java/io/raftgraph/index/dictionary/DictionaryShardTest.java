package io.raftgraph.index.dictionary;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.memory.MemoryAccount;
import io.raftgraph.index.memory.PageTable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class DictionaryShardTest {
  private static final int VERTEX_COUNT = 100_000;

  private record Vertex(Slice storedId, int index) {}

  private final MemoryAccount account = new MemoryAccount(null);
  private final DictionaryShard shard = new DictionaryShard(account, 1 << 20, Runnable::run);
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Vertex> vertices = new ArrayList<>();
  private final List<Slice> removedIds = new ArrayList<>();

  @AfterEach
  void freeMemory() {
    shard.freeMemory();
    assertThat(account.getUsedBytes()).isZero();
  }

  @Test
  void addingAVertexAllocatesAtMostOnePageOfSlotsAndOneOfTheTable() {
    while (vertices.size() < VERTEX_COUNT) {
      long previousBytes = account.getUsedBytes();
      addVertex();
      assertThat(account.getUsedBytes() - previousBytes)
          .isLessThanOrEqualTo(2 * PageTable.PAGE_BYTES);
    }
  }

  @Test
  void changesDuringARehashReachTheNewTable() {
    while (vertices.size() < VERTEX_COUNT) {
      changeVertex(60);
    }
    assertContent();
    while (vertices.size() > VERTEX_COUNT / 50) {
      changeVertex(40);
    }
    assertContent();
  }

  @Test
  void unfinishedRehashIsFreed() {
    // Slots never need two pages in a row.
    for (int allocatingStepCount = 0; allocatingStepCount < 3 && vertices.size() < VERTEX_COUNT; ) {
      long previousBytes = account.getUsedBytes();
      addVertex();
      allocatingStepCount = account.getUsedBytes() > previousBytes ? allocatingStepCount + 1 : 0;
    }
    assertContent();
  }

  private void changeVertex(int addPercentage) {
    if (vertices.isEmpty() || random.nextInt(100) < addPercentage) {
      addVertex();
      return;
    }
    Vertex vertex = vertices.set(random.nextInt(vertices.size()), vertices.getLast());
    vertices.removeLast();
    assertThat(findIndex(vertex.storedId())).isEqualTo(vertex.index());
    assertThat(shard.releaseIndex(vertex.index())).isTrue();
    shard.removeIfUnused(vertex.index(), vertex.storedId().hashCode());
    removedIds.add(vertex.storedId());
  }

  private void addVertex() {
    Slice storedId =
        Slice.of(ByteBuffer.allocate(KeySlots.INLINE_BYTES).putLong(1, random.nextLong()).array());
    vertices.add(new Vertex(storedId, shard.acquireIndex(storedId.hashCode(), storedId)));
  }

  private void assertContent() {
    assertThat(shard.getVertexCount()).isEqualTo(vertices.size());
    assertThat(vertices).allMatch(vertex -> findIndex(vertex.storedId()) == vertex.index());
    // Unlike findIndex, guessIndex also finds a stale entry whose slot has been reused.
    Set<Integer> hashes =
        vertices.stream().map(vertex -> vertex.storedId().hashCode()).collect(toSet());
    assertThat(removedIds.stream().map(Slice::hashCode).filter(hash -> !hashes.contains(hash)))
        .allMatch(hash -> shard.guessIndex(hash) == DictionaryShard.ABSENT);
  }

  private int findIndex(Slice storedId) {
    return shard.findIndex(storedId.hashCode(), storedId);
  }
}
