package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.ErrorDetail;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SentCallsTest {
  private static final ResponseHandler HANDLER =
      new ResponseHandler() {
        @Override
        public void onResponse(byte[] bytes, int offset, int length) {}

        @Override
        public void onError(ErrorDetail error) {}
      };

  @Test
  void callsEqualThoseOfAnOrderedMap() {
    Random random = new Random(1);
    SentCalls actual = new SentCalls();
    Map<Long, PendingCall> expected = new TreeMap<>();
    long lastId = 0;
    for (int step = 0; step < 300; step++) {
      for (int count = random.nextInt(200); count > 0; count--) {
        PendingCall call =
            new PendingCall(CallType.WRITE, random.nextInt(100), new byte[0], 1, HANDLER);
        assertThat(actual.addCall(call)).isEqualTo(++lastId);
        expected.put(lastId, call);
      }
      for (int count = random.nextInt(400); count > 0; count--) {
        long callId = lastId + 10 - random.nextInt(400);
        assertThat(actual.removeCall(callId)).isSameAs(expected.remove(callId));
      }
      int removedPercent = random.nextInt(-100, 120);
      actual.removeIf(call -> call.vertexHash < removedPercent);
      expected.values().removeIf(call -> call.vertexHash < removedPercent);

      assertThat(actual.size()).isEqualTo(expected.size());
      assertThat(List.copyOf(actual)).isEqualTo(List.copyOf(expected.values()));
    }
  }
}
