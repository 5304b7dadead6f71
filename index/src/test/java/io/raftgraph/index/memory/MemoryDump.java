package io.raftgraph.index.memory;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.raftgraph.protocol.wire.WireWriter;

public final class MemoryDump {
  private MemoryDump() {}

  /** Returns all blocks of the root {@code account}, with one character per byte. */
  public static String readMemory(MemoryAccount account) {
    WireWriter bytes = new WireWriter();
    account.sizesByAddress.forEach(
        (address, size) -> NativeBytes.appendRange(address, size.intValue(), bytes));
    return new String(bytes.toByteArray(), ISO_8859_1);
  }
}
