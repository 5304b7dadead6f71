package io.raftgraph.bolt.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raftgraph.cypher.execution.ResultElement.ResultEdge;
import io.raftgraph.cypher.execution.ResultElement.ResultPath;
import io.raftgraph.cypher.execution.ResultElement.ResultVertex;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.value.CypherDuration;
import io.raftgraph.cypher.value.Null;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** Encodes one message of Cypher values and result elements. */
public final class PackStreamWriter {
  /** A larger message is measured first, and then encoded into an array of its exact size. */
  private static final int MAX_UNMEASURED_BYTES = 64 << 10;

  private final LongConsumer checkSize;
  private byte[] bytes;
  private int size;

  /** The length of the output that was only measured. */
  private long discardedBytes;

  private PackStreamWriter(int capacity, LongConsumer checkSize) {
    this.checkSize = checkSize;
    bytes = new byte[capacity];
  }

  public static byte[] encodeMessage(int tag, Object... fields) {
    return encodeMessage(_ -> {}, tag, fields);
  }

  /**
   * {@code checkSize} gets growing lower bounds of a large message's size, and the exact size
   * before that is allocated. It may throw.
   */
  public static byte[] encodeMessage(LongConsumer checkSize, int tag, Object... fields) {
    PackStreamWriter writer = new PackStreamWriter(96, checkSize);
    writer.writeStructure(tag, fields);
    if (writer.discardedBytes == 0) {
      return Arrays.copyOf(writer.bytes, writer.size);
    }
    long totalBytes = writer.discardedBytes + writer.size;
    checkSize.accept(totalBytes);
    writer = new PackStreamWriter(Math.toIntExact(totalBytes), checkSize);
    writer.writeStructure(tag, fields);
    return writer.bytes;
  }

  private void writeValue(Object value) {
    switch (value) {
      case String text -> writeString(text);
      case Long number -> writeInteger(number);
      case Null _ -> writeMarker(Markers.NULL, 0, 0);
      case Double number -> writeMarker(Markers.FLOAT, Double.doubleToRawLongBits(number), 8);
      case Boolean flag -> writeMarker(flag ? Markers.TRUE : Markers.FALSE, 0, 0);
      case List<?> list -> {
        writeSize(Markers.TINY_LIST, Markers.LIST, list.size());
        for (Object element : list) {
          writeValue(element);
        }
      }
      case Map<?, ?> map -> {
        writeSize(Markers.TINY_MAP, Markers.MAP, map.size());
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          writeString((String) entry.getKey());
          writeValue(entry.getValue());
        }
      }
      case ResultVertex vertex -> writeVertex(vertex);
      case ResultEdge edge -> writeEdge(edge);
      case ResultPath path -> writePath(path);
      default -> writeTemporal(value);
    }
  }

  private void writeTemporal(Object value) {
    switch (value) {
      case LocalDate date -> writeStructure(Markers.DATE, date.toEpochDay());
      case LocalTime time -> writeStructure(Markers.LOCAL_TIME, time.toNanoOfDay());
      case OffsetTime time ->
          writeStructure(
              Markers.TIME,
              time.toLocalTime().toNanoOfDay(),
              (long) time.getOffset().getTotalSeconds());
      case LocalDateTime time ->
          writeStructure(
              Markers.LOCAL_DATE_TIME,
              time.toEpochSecond(ZoneOffset.UTC),
              time.getLong(ChronoField.NANO_OF_SECOND));
      case ZonedDateTime time when time.getZone() instanceof ZoneOffset offset ->
          writeStructure(
              Markers.DATE_TIME,
              time.toEpochSecond(),
              (long) time.getNano(),
              (long) offset.getTotalSeconds());
      case ZonedDateTime time ->
          writeStructure(
              Markers.DATE_TIME_WITH_ZONE_ID,
              time.toEpochSecond(),
              (long) time.getNano(),
              time.getZone().getId());
      case CypherDuration(long months, long days, long seconds, int nanos) ->
          writeStructure(Markers.DURATION, months, days, seconds, (long) nanos);
      default -> throw new IllegalArgumentException("cannot encode a " + value.getClass());
    }
  }

  private void writeVertex(ResultVertex vertex) {
    String id = DataMapping.encodeElementId(vertex.id());
    writeStructure(
        Markers.NODE, DataMapping.hashElementId(id), vertex.labels(), vertex.properties(), id);
  }

  private void writeEdge(ResultEdge edge) {
    String id = DataMapping.encodeElementId(edge.id());
    String sourceId = DataMapping.encodeElementId(edge.id().source());
    String targetId = DataMapping.encodeElementId(edge.id().target());
    writeStructure(
        Markers.RELATIONSHIP,
        DataMapping.hashElementId(id),
        DataMapping.hashElementId(sourceId),
        DataMapping.hashElementId(targetId),
        edge.id().label(),
        edge.properties(),
        id,
        sourceId,
        targetId);
  }

  /**
   * A path lists each element once. Each hop is an edge's index from 1, negated if the hop runs
   * against the edge, and the next vertex's index from 0.
   */
  private void writePath(ResultPath path) {
    Map<Object, Long> indexesById = new HashMap<>();
    List<ResultVertex> vertices = new ArrayList<>();
    List<ResultEdge> edges = new ArrayList<>();
    for (ResultVertex vertex : path.vertices()) {
      if (indexesById.putIfAbsent(vertex.id(), (long) vertices.size()) == null) {
        vertices.add(vertex);
      }
    }
    List<Object> hops = new ArrayList<>();
    for (int hop = 0; hop < path.edges().size(); hop++) {
      ResultEdge edge = path.edges().get(hop);
      long index = indexesById.computeIfAbsent(edge.id(), _ -> edges.size() + 1L);
      if (index > edges.size()) {
        edges.add(edge);
      }
      hops.add(edge.id().source().equals(path.vertices().get(hop).id()) ? index : -index);
      hops.add(indexesById.get(path.vertices().get(hop + 1).id()));
    }
    writeMarker(Markers.STRUCTURE + 3, Markers.PATH, 1);
    writeValue(vertices);
    writeSize(Markers.TINY_LIST, Markers.LIST, edges.size());
    for (ResultEdge edge : edges) {
      String id = DataMapping.encodeElementId(edge.id());
      writeStructure(
          Markers.UNBOUND_RELATIONSHIP,
          DataMapping.hashElementId(id),
          edge.id().label(),
          edge.properties(),
          id);
    }
    writeValue(hops);
  }

  private void writeStructure(int tag, Object... fields) {
    writeMarker(Markers.STRUCTURE + fields.length, tag, 1);
    for (Object field : fields) {
      writeValue(field);
    }
  }

  private void writeInteger(long value) {
    if (value >= Markers.MIN_TINY_INTEGER && value <= Byte.MAX_VALUE) {
      writeMarker((int) value, 0, 0);
    } else {
      int widthLog =
          value == (byte) value ? 0 : value == (short) value ? 1 : value == (int) value ? 2 : 3;
      writeMarker(Markers.INTEGER + widthLog, value, 1 << widthLog);
    }
  }

  private void writeString(String text) {
    byte[] encoded = text.getBytes(UTF_8);
    writeSize(Markers.TINY_STRING, Markers.STRING, encoded.length);
    if (reserveBytes(encoded.length)) {
      System.arraycopy(encoded, 0, bytes, size, encoded.length);
      size += encoded.length;
    }
  }

  private void writeSize(int tinyMarker, int marker, int count) {
    if (count <= Markers.MAX_TINY_SIZE) {
      writeMarker(tinyMarker + count, 0, 0);
    } else {
      int widthLog = count <= 0xFF ? 0 : count <= 0xFFFF ? 1 : 2;
      writeMarker(marker + widthLog, count, 1 << widthLog);
    }
  }

  /** Writes {@code marker}, and the low {@code byteCount} bytes of {@code payload}, big-endian. */
  private void writeMarker(int marker, long payload, int byteCount) {
    if (!reserveBytes(1 + byteCount)) {
      return;
    }
    bytes[size++] = (byte) marker;
    for (int shift = (byteCount - 1) * Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      bytes[size++] = (byte) (payload >> shift);
    }
  }

  /** Returns false if the next {@code extraBytes} are only counted. */
  private boolean reserveBytes(int extraBytes) {
    long requiredBytes = (long) size + extraBytes;
    if (requiredBytes <= bytes.length) {
      return true;
    }
    if (requiredBytes <= MAX_UNMEASURED_BYTES) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, (int) requiredBytes));
      return true;
    }
    discardedBytes += requiredBytes;
    size = 0;
    checkSize.accept(discardedBytes);
    return false;
  }
}
