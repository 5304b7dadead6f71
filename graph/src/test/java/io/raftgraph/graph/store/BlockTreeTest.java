package io.raftgraph.graph.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockTreeTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void floorEqualsThatOfATreeMapWhileTheTreeGrowsAndEmpties(int timestampMode) {
    Random random = new Random(timestampMode);
    GraphGenerator generator = new GraphGenerator(random, timestampMode);
    PositionEncoder encoder = new PositionEncoder();
    OffHeapArena arena = new OffHeapArena();
    try (GraphStore store = new GraphStore()) {
      long tree = BlockTree.createTree(arena);
      NavigableMap<EdgeRecord, Long> expected =
          new TreeMap<>((left, right) -> left.compare(right, store.labels));
      List<EdgeRecord> positions = new ArrayList<>();
      for (long step = 1; step < 12_000; step++) {
        Slice neighbor = StoreFixtures.encodeMessage(generator.nextVertex());
        store.labels.intern(VertexIds.getLabel(neighbor, new Slice()));
        positions.add(
            encoder
                .encodePosition(store, generator.nextTimestamp(), neighbor, Slice.of("k" + step))
                .copySortKey());
        EdgeRecord probe = generator.pickElement(positions);
        Map.Entry<EdgeRecord, Long> floor = expected.floorEntry(probe);
        assertThat(BlockTree.findFloor(tree, probe, store.labels))
            .isEqualTo(floor == null ? OffHeapArena.NULL : floor.getValue());
        if (random.nextInt(100) < (step / 3000 % 2 == 0 ? 85 : 5)) {
          BlockTree.addBlock(arena, tree, positions.getLast(), step, store.labels);
          expected.put(positions.getLast(), step);
        } else if (floor != null) {
          BlockTree.removeFloor(arena, tree, probe, store.labels);
          expected.remove(floor.getKey());
        }
      }
    } finally {
      arena.free();
    }
  }
}
