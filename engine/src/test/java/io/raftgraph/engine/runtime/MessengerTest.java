package io.raftgraph.engine.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.wire.MessageType;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MessengerTest {
  private static final MessageType TYPE = MessageType.LEADERSHIP_REQUEST;

  private final List<EngineLoop> loops = new RecordingPlatform().createLoops(3, 2);
  private final byte[] body = new byte[1 << 20];
  private long receivedBytes;

  @Test
  void queueOfAStalledLoopIsBoundedAndAcceptsMessagesOnceItDrains() {
    loops
        .getLast()
        .getMessenger()
        .register(TYPE, (_, _, _, message) -> receivedBytes += message.remaining());

    sendAndDrain(2 * Messenger.MAX_QUEUED_BYTES);
    assertThat(receivedBytes).isEqualTo(Messenger.MAX_QUEUED_BYTES);

    sendAndDrain(body.length);
    assertThat(receivedBytes).isEqualTo(Messenger.MAX_QUEUED_BYTES + body.length);
  }

  private void sendAndDrain(long byteCount) {
    for (long sentBytes = 0; sentBytes < byteCount; sentBytes += body.length) {
      loops.getFirst().getMessenger().sendToLoop(1, 1, TYPE).writeRaw(body);
      loops.getFirst().runCycle();
    }
    loops.getLast().runCycle();
  }
}
