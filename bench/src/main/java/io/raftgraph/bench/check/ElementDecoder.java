package io.raftgraph.bench.check;

import com.google.protobuf.CodedInputStream;
import io.raftgraph.bench.workload.KeyFormat;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireReader;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Hashes encoded vertices, edges and properties without creating objects. Not thread-safe. */
final class ElementDecoder {
  private static final VarHandle LITTLE_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EVEN_BYTES = 0x00ff00ff00ff00ffL;
  private static final long EVEN_SHORTS = 0x0000ffff0000ffffL;

  final WireReader reader = new WireReader();

  // Parts of the elements that were read last.
  long sourceHash;
  long targetHash;
  long propertyValue;
  long vertexKey;
  long vertexPropertiesHash;

  /** Reads the length of a nested message, and returns the position of its end. */
  int readMessageEnd() {
    return reader.readVarint32() + reader.position();
  }

  long readVertex() {
    int labelHash = 0;
    vertexKey = 0;
    vertexPropertiesHash = Digests.ABSENT;
    for (int end = readMessageEnd(); reader.position() < end; ) {
      int tag = reader.readVarint32();
      switch (tag >>> 3) {
        case VertexId.LABEL_FIELD_NUMBER -> labelHash = readTextHash();
        case VertexId.KEY_FIELD_NUMBER -> vertexKey = readKey();
        case Vertex.PROPERTIES_FIELD_NUMBER -> vertexPropertiesHash = readPropertyMap();
        default -> reader.skipField(tag);
      }
    }
    return Digests.hashVertex(labelHash, vertexKey);
  }

  long readEdge() {
    int labelHash = 0;
    long timestampMs = 0;
    long propertiesHash = 0;
    sourceHash = 0;
    targetHash = 0;
    long edgeKey = 0;
    for (int end = readMessageEnd(); reader.position() < end; ) {
      int tag = reader.readVarint32();
      switch (tag >>> 3) {
        case Edge.SOURCE_FIELD_NUMBER -> sourceHash = readVertex();
        case Edge.LABEL_FIELD_NUMBER -> labelHash = readTextHash();
        case Edge.TARGET_FIELD_NUMBER -> targetHash = readVertex();
        case Edge.KEY_FIELD_NUMBER -> edgeKey = readKey();
        case Edge.TIMESTAMP_MS_FIELD_NUMBER -> timestampMs = reader.readVarint();
        case Edge.PROPERTIES_FIELD_NUMBER -> propertiesHash += readProperty();
        default -> reader.skipField(tag);
      }
    }
    return Digests.hashEdge(sourceHash, labelHash, targetHash, edgeKey, timestampMs)
        + propertiesHash;
  }

  long readPropertyMap() {
    long hash = 0;
    for (int end = readMessageEnd(); reader.position() < end; ) {
      reader.readVarint32();
      hash += readProperty();
    }
    return hash;
  }

  long readProperty() {
    int nameHash = 0;
    propertyValue = Long.MIN_VALUE;
    for (int end = readMessageEnd(); reader.position() < end; ) {
      int tag = reader.readVarint32();
      switch (tag >>> 3) {
        case Property.NAME_FIELD_NUMBER -> nameHash = readTextHash();
        case Property.STRING_VALUE_FIELD_NUMBER -> propertyValue = readTextHash();
        case Property.INTEGER_VALUE_FIELD_NUMBER ->
            propertyValue = CodedInputStream.decodeZigZag64(reader.readVarint());
        default -> reader.skipField(tag);
      }
    }
    return Digests.combineHashes(nameHash, propertyValue);
  }

  /** Returns the {@link String#hashCode} of ASCII text. */
  private int readTextHash() {
    int length = reader.readVarint32();
    int offset = reader.skip(length);
    byte[] bytes = reader.array();
    if (length == 0 || length > Long.BYTES || offset > bytes.length - Long.BYTES) {
      return hashText(bytes, offset, length);
    }
    // A loop over the bytes would mispredict its end. Leading zeros do not change the hash.
    long word = (long) LITTLE_ENDIAN_LONG.get(bytes, offset) << (Long.SIZE - Byte.SIZE * length);
    long pairs = (word & EVEN_BYTES) * 31 + (word >>> Byte.SIZE & EVEN_BYTES);
    long halves = (pairs & EVEN_SHORTS) * (31 * 31) + (pairs >>> Short.SIZE & EVEN_SHORTS);
    return (int) halves * (31 * 31 * 31 * 31) + (int) (halves >>> Integer.SIZE);
  }

  private static int hashText(byte[] bytes, int offset, int length) {
    int hash = 0;
    for (int i = 0; i < length; i++) {
      hash = 31 * hash + bytes[offset + i];
    }
    return hash;
  }

  long readKey() {
    int length = reader.readVarint32();
    int offset = reader.skip(length);
    return KeyFormat.parseKey(reader.array(), offset, length);
  }
}
