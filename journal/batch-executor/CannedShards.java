package io.raftgraph.engine.query;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.*;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.*;

/** Precomputed records: 4 neighbors in hop 0, 10 in hop 1, and a lookup that accepts half. */
final class CannedShards {
  static final int COUNT = 256;
  static final byte[][][] RECORDS = new byte[3][COUNT][];
  static final WireWriter REQUEST = new WireWriter();
  static final Random RANDOM = new Random(1);

  static {
    byte[] properties =
        PropertyMap.newBuilder()
            .addProperties(Property.newBuilder().setName("risk").setIntegerValue(7))
            .build()
            .toByteArray();
    for (int index = 0; index < COUNT; index++) {
      for (int hop = 0; hop < 2; hop++) {
        WireWriter list = new WireWriter().writeByte(0);
        for (int edge = 0; edge < (hop == 0 ? 4 : 10); edge++)
          list.writeMessage(createId()).writeByte(0);
        RECORDS[hop][index] = list.toByteArray();
      }
      RECORDS[2][index] =
          index % 2 == 0
              ? new byte[0]
              : new WireWriter().writeVarint(9).writeBytes(properties).toByteArray();
    }
  }

  static VertexId createId() {
    return VertexId.newBuilder()
        .setLabel("account")
        .setKey(new UUID(RANDOM.nextLong(), RANDOM.nextLong()).toString())
        .build();
  }

  static long sendItem(Slice item) {
    item.writeDelimited(REQUEST.size() > 4096 ? REQUEST.clear() : REQUEST);
    return item.hash64();
  }

  static byte[] getRecord(int hop, long hash) {
    return RECORDS[hop][(int) hash & (COUNT - 1)];
  }
}
