package io.raftgraph.bolt.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raftgraph.cypher.value.CypherDuration;
import io.raftgraph.cypher.value.Null;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Decodes one message into Cypher values. Every refusal is a {@link BoltFailure}. */
public final class PackStreamReader {
  public static final int MAX_DEPTH = 64;

  /** One encoded byte can become an object, so the decoded size has its own limit. */
  public static final long MAX_DECODED_BYTES = 64 << 20;

  private static final int BYTES_PER_ELEMENT = 48;
  private static final int BYTES_PER_MAP_ENTRY = 128;

  /** A message's tag and fields. */
  public record Message(int tag, List<Object> fields) {}

  private final ByteBuffer input;
  private final MemoryReservation memory;

  private PackStreamReader(byte[] bytes, MemoryReservation memory) {
    this.input = ByteBuffer.wrap(bytes);
    this.memory = memory;
  }

  /** Adds the estimated size of the result to {@code memory}, which the caller must release. */
  public static Message readMessage(byte[] bytes, MemoryReservation memory) {
    PackStreamReader reader = new PackStreamReader(bytes, memory);
    try {
      int marker = reader.readUnsignedByte();
      if ((marker & 0xF0) != Markers.STRUCTURE) {
        throw BoltFailure.createViolation("A message must be a structure");
      }
      Message message = new Message(reader.readUnsignedByte(), reader.readList(marker & 0x0F, 0));
      if (reader.input.hasRemaining()) {
        throw BoltFailure.createViolation("The message has bytes after its last field");
      }
      return message;
    } catch (BufferUnderflowException _) {
      throw BoltFailure.createViolation("The message ends within a value");
    }
  }

  private Object readValue(int depth) {
    int marker = readUnsignedByte();
    if ((byte) marker >= Markers.MIN_TINY_INTEGER) {
      return (long) (byte) marker;
    }
    int type = marker < Markers.NULL ? marker & 0xF0 : marker & 0xFC;
    return switch (type) {
      case Markers.TINY_STRING, Markers.STRING -> readString(readSize(marker));
      case Markers.TINY_LIST, Markers.LIST -> readList(readSize(marker), depth + 1);
      case Markers.TINY_MAP, Markers.MAP -> readMap(readSize(marker), depth + 1);
      case Markers.STRUCTURE -> readStructure(marker & 0x0F, depth + 1);
      case Markers.INTEGER -> readInteger(marker);
      case Markers.BYTES -> throw createUnsupported("A byte array");
      default ->
          switch (marker) {
            case Markers.NULL -> Null.NULL;
            case Markers.FLOAT -> input.getDouble();
            case Markers.FALSE -> false;
            case Markers.TRUE -> true;
            default -> throw createUnknownMarker(marker);
          };
    };
  }

  private long readInteger(int marker) {
    return switch (marker & 3) {
      case 0 -> input.get();
      case 1 -> input.getShort();
      case 2 -> input.getInt();
      default -> input.getLong();
    };
  }

  /** Each element takes at least a byte, which bounds what a false size can allocate. */
  private int readSize(int marker) {
    long size =
        marker < Markers.NULL
            ? marker & 0x0F
            : switch (marker & 3) {
              case 0 -> readUnsignedByte();
              case 1 -> input.getChar();
              case 2 -> Integer.toUnsignedLong(input.getInt());
              default -> throw createUnknownMarker(marker);
            };
    if (size > input.remaining()) {
      throw new BufferUnderflowException();
    }
    return (int) size;
  }

  private String readString(int length) {
    reserveBytes(length);
    int start = input.position();
    input.position(start + length);
    String text = new String(input.array(), start, length, UTF_8);
    if (text.indexOf('\uFFFD') >= 0) {
      byte[] encoded = text.getBytes(UTF_8);
      if (!Arrays.equals(encoded, 0, encoded.length, input.array(), start, start + length)) {
        throw new BoltFailure(BoltFailure.INVALID_ARGUMENT, "A string is not valid UTF-8");
      }
    }
    return text;
  }

  private List<Object> readList(int size, int depth) {
    checkDepth(depth);
    reserveBytes((long) size * BYTES_PER_ELEMENT);
    List<Object> elements = new ArrayList<>(size);
    for (int index = 0; index < size; index++) {
      elements.add(readValue(depth));
    }
    return elements;
  }

  private Map<String, Object> readMap(int size, int depth) {
    checkDepth(depth);
    if (size == 0) {
      return Map.of();
    }
    reserveBytes((size + 1L) * BYTES_PER_MAP_ENTRY);
    Map<String, Object> entries = LinkedHashMap.newLinkedHashMap(size);
    for (int index = 0; index < size; index++) {
      if (!(readValue(depth) instanceof String key)) {
        throw BoltFailure.createViolation("A map key must be a string");
      }
      entries.put(key, readValue(depth));
    }
    return entries;
  }

  private Object readStructure(int fieldCount, int depth) {
    int tag = readUnsignedByte();
    Fields fields = new Fields(readList(fieldCount, depth));
    try {
      return switch (tag) {
        case Markers.DATE -> LocalDate.ofEpochDay(fields.getLong(0));
        case Markers.LOCAL_TIME -> LocalTime.ofNanoOfDay(fields.getLong(0));
        case Markers.TIME ->
            OffsetTime.of(LocalTime.ofNanoOfDay(fields.getLong(0)), toOffset(fields.getLong(1)));
        case Markers.LOCAL_DATE_TIME -> LocalDateTime.ofInstant(toInstant(fields), ZoneOffset.UTC);
        case Markers.DATE_TIME -> toInstant(fields).atZone(toOffset(fields.getLong(2)));
        case Markers.DATE_TIME_WITH_ZONE_ID ->
            toInstant(fields).atZone(ZoneId.of(fields.getString(2)));
        case Markers.DURATION ->
            CypherDuration.of(
                fields.getLong(0),
                fields.getLong(1),
                Duration.ofSeconds(fields.getLong(2), fields.getLong(3)));
        default -> throw createUnsupported("A point, vector, node, relationship or path");
      };
    } catch (DateTimeException | ArithmeticException e) {
      throw new BoltFailure(
          BoltFailure.INVALID_ARGUMENT, "Invalid temporal parameter: " + e.getMessage());
    }
  }

  private static Instant toInstant(Fields fields) {
    return Instant.ofEpochSecond(fields.getLong(0), fields.getLong(1));
  }

  private static ZoneOffset toOffset(long seconds) {
    return ZoneOffset.ofTotalSeconds(Math.toIntExact(seconds));
  }

  private int readUnsignedByte() {
    return input.get() & 0xFF;
  }

  private void reserveBytes(long byteCount) {
    if (memory.getByteCount() + byteCount > MAX_DECODED_BYTES) {
      throw new BoltFailure(
          BoltFailure.INVALID_ARGUMENT,
          "The parameters need more than %d bytes of memory; send fewer per statement"
              .formatted(MAX_DECODED_BYTES));
    }
    if (!memory.addBytes(byteCount)) {
      throw BoltFailure.createOutOfMemory();
    }
  }

  private static void checkDepth(int depth) {
    if (depth > MAX_DEPTH) {
      throw new BoltFailure(
          BoltFailure.INVALID_ARGUMENT,
          "Lists and maps are nested more than " + MAX_DEPTH + " levels deep");
    }
  }

  private static BoltFailure createUnsupported(String type) {
    return new BoltFailure(
        "Neo.ClientError.Statement.TypeError", type + " is not supported as a parameter");
  }

  private static BoltFailure createUnknownMarker(int marker) {
    return BoltFailure.createViolation("Unknown PackStream marker 0x%02X".formatted(marker));
  }
}
