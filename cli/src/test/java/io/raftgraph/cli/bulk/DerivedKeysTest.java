package io.raftgraph.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.Edge;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DerivedKeysTest {
  private static final long ROW_HASH = 0x1200;
  private static final String LABEL = "paid";

  @Test
  void positionalKeysOfEqualRowsDoNotDependOnTheSnapshotOrder() {
    try (DerivedKeys keys = new DerivedKeys()) {
      LongStream.range(0, 4)
          .forEach(rowId -> keys.addRow(DerivedKeys.getGroup(ROW_HASH, LABEL), rowId));
      LongStream.of(70, 0, 5)
          .mapToObj(rowIndex -> DerivedKeys.encodeKey(ROW_HASH, rowIndex))
          .forEach(
              key -> keys.addStoredEdge(Edge.newBuilder().setLabel(LABEL).setKey(key).build()));
      keys.sortPositionalKeys();

      assertThat(
              LongStream.range(0, 4)
                  .map(rowId -> DerivedKeys.readNumber(keys.getKey(ROW_HASH, LABEL, rowId))))
          .containsExactly(0L, 5L, 70L, DerivedKeys.OCCURRENCE_FLAG | 3);
    }
  }
}
