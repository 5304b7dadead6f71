package io.raftgraph.server.peer;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import org.junit.jupiter.api.Test;

class PeerHelloTest {
  @Test
  void versionThatCannotReadCompressedEntriesIsRefused() {
    byte[] frame =
        new PeerHello(PeerHello.Purpose.LIVE, "payments", 7, 1, 2, 0, "127.0.0.1:7402").encode();
    // The version follows the 32-bit magic number.
    frame[Integer.BYTES] = 1;

    assertThatThrownBy(() -> PeerHello.decode(new WireReader().wrap(frame, 0, frame.length)))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("peer protocol version is 1");
  }
}
