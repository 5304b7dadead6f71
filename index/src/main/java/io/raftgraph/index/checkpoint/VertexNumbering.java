package io.raftgraph.index.checkpoint;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.IndexReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Int2IntHashMap;

/** Numbers the vertices of one checkpoint, and writes the key of each once. Not thread-safe. */
final class VertexNumbering {
  private static final int NO_NUMBER = -1;
  private static final int PREFETCHED_KEY_COUNT = 64;

  private final IndexReader reader;
  private final int maxVertexCount;
  private final Int2IntHashMap numbersByVertex = new Int2IntHashMap(NO_NUMBER);
  private final Map<Slice, Integer> numbersByLabel = new HashMap<>();
  private final WireWriter storedKey = new WireWriter();

  /** The vertices that the present block is the first to name. */
  private int[] newVertices = new int[PREFETCHED_KEY_COUNT];

  private int newVertexCount;
  private boolean resetsNumbers;

  /** The numbers restart after the block in which they reach {@code maxVertexCount}. */
  VertexNumbering(IndexReader reader, int maxVertexCount) {
    this.reader = reader;
    this.maxVertexCount = maxVertexCount;
  }

  int getNumber(int vertex) {
    int nextNumber = numbersByVertex.size();
    int number = numbersByVertex.putIfAbsent(vertex, nextNumber);
    if (number != NO_NUMBER) {
      return number;
    }
    if (newVertexCount == newVertices.length) {
      newVertices = Arrays.copyOf(newVertices, 2 * newVertexCount);
    }
    newVertices[newVertexCount++] = vertex;
    return nextNumber;
  }

  /** Appends what precedes the items of the present block, and starts the next block. */
  void writeNewVertices(WireWriter output) {
    output.writeBoolean(resetsNumbers).writeVarint(newVertexCount);
    for (int index = 0; index < newVertexCount; index++) {
      if (index % PREFETCHED_KEY_COUNT == 0) {
        reader.prefetchKeys(
            newVertices, index, Math.min(newVertexCount, index + PREFETCHED_KEY_COUNT));
      }
      writeVertex(newVertices[index], output);
    }
    newVertexCount = 0;
    resetsNumbers = numbersByVertex.size() >= maxVertexCount;
    if (resetsNumbers) {
      numbersByVertex.clear();
    }
  }

  private void writeVertex(int vertex, WireWriter output) {
    output.writeVarint(reader.getShard(vertex));
    Slice label = reader.writeStoredKey(vertex, storedKey.clear());
    Integer number = numbersByLabel.get(label);
    if (number != null) {
      output.writeVarint(number);
    } else {
      label.writeDelimited(output.writeVarint(numbersByLabel.size()));
      numbersByLabel.put(label.copy(), numbersByLabel.size());
    }
    output.writeRaw(storedKey.array(), 0, storedKey.size());
  }
}
