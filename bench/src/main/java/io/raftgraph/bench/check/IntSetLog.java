package io.raftgraph.bench.check;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Stores small sets of non-negative integers as varint differences. Read only after all threads
 * have added theirs.
 */
final class IntSetLog {
  private static final int CHUNK_BYTES = 128 << 10;
  private static final int MAX_VARINT_BYTES = 5;

  private final List<WireWriter> chunks = new ArrayList<>();

  @SuppressWarnings("ThreadLocalUsage") // The chunks belong to this log.
  private final ThreadLocal<Chunk> currentChunks = ThreadLocal.withInitial(this::addChunk);

  private record Chunk(int index, WireWriter bytes) {}

  /** Returns the address of the stored set, which is not 0. */
  long addSet(int[] values) {
    Chunk chunk = currentChunks.get();
    if (chunk.bytes.size() + MAX_VARINT_BYTES * (values.length + 3) > CHUNK_BYTES) {
      chunk = addChunk();
      currentChunks.set(chunk);
    }
    long address = ((chunk.index + 1L) << Integer.SIZE) + chunk.bytes.size();
    Arrays.sort(values);
    chunk.bytes.writeVarint(values.length);
    for (int i = 0; i < values.length; i++) {
      chunk.bytes.writeVarint((long) values[i] - (i == 0 ? 0 : values[i - 1]));
    }
    return address;
  }

  /** Returns the set at {@code address} in ascending order. The address 0 has the empty set. */
  int[] readSet(long address) {
    if (address == 0) {
      return new int[0];
    }
    WireWriter chunk = chunks.get((int) (address >>> Integer.SIZE) - 1);
    WireReader reader = new WireReader(chunk.array(), (int) address, chunk.size() - (int) address);
    int[] values = new int[reader.readVarint32()];
    for (int i = 0; i < values.length; i++) {
      values[i] = reader.readVarint32() + (i == 0 ? 0 : values[i - 1]);
    }
    return values;
  }

  private synchronized Chunk addChunk() {
    chunks.add(new WireWriter(CHUNK_BYTES));
    return new Chunk(chunks.size() - 1, chunks.getLast());
  }
}
