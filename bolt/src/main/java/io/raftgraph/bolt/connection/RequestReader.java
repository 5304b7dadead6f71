package io.raftgraph.bolt.connection;

import io.raftgraph.bolt.codec.MemoryReservation;
import io.raftgraph.bolt.codec.Request;
import org.jspecify.annotations.Nullable;

/** Takes requests from the inbox, on the connection's thread. */
record RequestReader(Inbox inbox, Outbox outbox) {
  /**
   * Returns the next entry without taking it, or null after the timeout or the connection's end.
   * The responses so far are written first, unless a pipelined request can add to them.
   */
  Inbox.@Nullable Entry awaitEntry(long timeoutNs) throws InterruptedException {
    Inbox.Entry entry = inbox.awaitEntry(0);
    if (entry != null) {
      return entry;
    }
    outbox.flush();
    return inbox.awaitEntry(timeoutNs);
  }

  /**
   * Takes and decodes the result of {@link #awaitEntry}. It needs a response even if this throws.
   */
  Request takeRequest(Inbox.Entry entry, MemoryReservation memory) {
    inbox.removeEntry();
    outbox.markResponseDue();
    if (entry.refusal() != null) {
      throw entry.refusal();
    }
    return Request.decode(entry.message(), memory);
  }
}
