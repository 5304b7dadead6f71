package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.OffHeapArena.NULL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OffHeapHashTableTest {
  private final OffHeapHashTable table = new OffHeapHashTable();

  @AfterEach
  void freeTable() {
    table.free();
  }

  /** A small range of hashes gives one long run at the end of the last partition. */
  @ParameterizedTest(name = "{0} hashes")
  @ValueSource(ints = {2, 5000, Integer.MAX_VALUE})
  void entriesEqualThoseOfATreeMap(int hashCount) {
    Random random = new Random(hashCount);
    TreeMap<Long, List<Integer>> expected = new TreeMap<>();
    for (int value = 1; value < 6000; value++) {
      int hash = Integer.MAX_VALUE - random.nextInt(hashCount);
      Long ceilingKey = expected.ceilingKey(OffHeapHashTable.toKey(hash, 0));
      assertThat(table.findCeilingHash(hash))
          .isEqualTo(
              ceilingKey == null
                  ? OffHeapHashTable.NO_HASH
                  : ceilingKey >>> OffHeapHashTable.TAG_BITS);

      long key = OffHeapHashTable.toKey(hash, random.nextInt(1 << OffHeapHashTable.TAG_BITS));
      if (expected.ceilingKey(key) == null || random.nextBoolean()) {
        table.insert(key, value);
        expected.computeIfAbsent(key, _ -> new ArrayList<>()).add(value);
      } else if (random.nextBoolean()) {
        key = expected.ceilingKey(key);
        table.replaceValue(key, expected.get(key).removeFirst(), value);
        expected.get(key).add(value);
      } else {
        key = expected.ceilingKey(key);
        table.remove(key, expected.get(key).removeFirst());
      }
      assertThat(findValues(key)).containsExactlyInAnyOrderElementsOf(expected.get(key));
      expected.remove(key, List.of());
    }
    expected.forEach(
        (key, values) -> assertThat(findValues(key)).containsExactlyInAnyOrderElementsOf(values));
  }

  private List<Integer> findValues(long key) {
    List<Integer> values = new ArrayList<>();
    for (long slot = table.findFirst(key); slot != NULL; slot = OffHeapHashTable.findNext(slot)) {
      values.add(OffHeapHashTable.getValue(slot));
    }
    return values;
  }
}
