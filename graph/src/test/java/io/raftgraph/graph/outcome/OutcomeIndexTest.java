package io.raftgraph.graph.outcome;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutcomeIndexTest {
  private static final int LIVE_RECORD_COUNT = 3000;

  private record StoredKey(RequestKey key, long position) {}

  @ParameterizedTest
  @ValueSource(longs = {1L << 31, 1L << 40, 1L << 41})
  void findsOnlyLiveRecordsWhilePositionsPassTheLimitOfASlot(long limit) {
    SplittableRandom random = new SplittableRandom(1);
    ArrayDeque<StoredKey> liveKeys = new ArrayDeque<>();
    try (ByteQueue records = new ByteQueue(limit - (128 << 10))) {
      OutcomeIndex index = new OutcomeIndex(records);
      while (records.getHead() < limit + (128 << 10)) {
        RequestKey key = new RequestKey(random.nextLong(), random.nextLong());
        liveKeys.add(new StoredKey(key, records.getTail()));
        WireWriter output = new WireWriter();
        key.encode(output);
        records.append(output.array(), 0, output.size());
        index.addPosition(key.high(), key.low(), liveKeys.getLast().position());
        if (liveKeys.size() > LIVE_RECORD_COUNT) {
          StoredKey oldest = liveKeys.removeFirst();
          assertThat(index.findPosition(oldest.key())).isEqualTo(oldest.position());
          records.discardBefore(liveKeys.getFirst().position());
          assertThat(index.findPosition(oldest.key())).isEqualTo(OutcomeIndex.NOT_FOUND);
        }
      }
      index.clear();
    }
  }
}
