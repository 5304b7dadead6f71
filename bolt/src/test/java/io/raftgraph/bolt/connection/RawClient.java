package io.raftgraph.bolt.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.raftgraph.bolt.codec.Chunks;
import io.raftgraph.bolt.codec.Handshake;
import io.raftgraph.bolt.codec.MemoryReservation;
import io.raftgraph.bolt.codec.PackStreamReader;
import io.raftgraph.bolt.codec.PackStreamWriter;
import io.raftgraph.cypher.value.Values;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.Map;

/** A blocking client that sends any sequence of messages. */
final class RawClient implements Closeable {
  static final int HELLO = 0x01;
  static final int RESET = 0x0F;
  static final int RUN = 0x10;
  static final int BEGIN = 0x11;
  static final int COMMIT = 0x12;
  static final int DISCARD = 0x2F;
  static final int PULL = 0x3F;
  static final int ROUTE = 0x66;
  static final int LOGON = 0x6A;
  static final int LOGOFF = 0x6B;

  private final Socket socket = new Socket();
  private final DataInputStream input;

  RawClient(SocketAddress address, int minorVersion) throws IOException {
    socket.connect(address);
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    int version = Handshake.encodeResponse(minorVersion);
    writeBytes(Unpooled.copyInt(Handshake.MAGIC, version, 0, 0, 0));
    assertThat(input.readInt()).isEqualTo(version);
  }

  RawClient sendMessage(int tag, Object... fields) throws IOException {
    ByteBuf bytes = Unpooled.buffer();
    Chunks.writeMessage(PackStreamWriter.encodeMessage(tag, fields), bytes);
    writeBytes(bytes);
    return this;
  }

  RawClient sendRun(String text, long recordCount) throws IOException {
    return sendMessage(RUN, text, Map.of("count", recordCount), Map.of());
  }

  RawClient sendPull(long recordCount) throws IOException {
    return sendMessage(PULL, Map.of("n", recordCount));
  }

  PackStreamReader.Message readMessage() throws IOException {
    ByteArrayOutputStream message = new ByteArrayOutputStream();
    int length;
    do {
      length = input.readUnsignedShort();
      message.write(input.readNBytes(length));
    } while (length > 0 || message.size() == 0);
    return PackStreamReader.readMessage(
        message.toByteArray(), new MemoryReservation((_, _) -> true));
  }

  Map<String, Object> readSuccess() throws IOException {
    return readSummary(0x70);
  }

  Object readFailureCode() throws IOException {
    return readSummary(0x7F).get("code");
  }

  void readIgnored() throws IOException {
    assertThat(readMessage().tag()).isEqualTo(0x7E);
  }

  /** Reads the records numbered from {@code start} up to {@code end}. */
  RawClient readRecords(long start, long end) throws IOException {
    for (long index = start; index < end; index++) {
      PackStreamReader.Message message = readMessage();
      assertThat(message.tag()).as("%s", message).isEqualTo(0x71);
      assertThat(Values.asList(message.fields().getFirst()).getFirst()).isEqualTo(index);
    }
    return this;
  }

  void awaitEnd() throws IOException {
    assertThat(input.readAllBytes()).asHexString().matches("0*");
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private Map<String, Object> readSummary(int expectedTag) throws IOException {
    PackStreamReader.Message message = readMessage();
    assertThat(message.tag()).as("%s", message).isEqualTo(expectedTag);
    return Values.asMap(message.fields().getFirst());
  }

  private void writeBytes(ByteBuf bytes) throws IOException {
    bytes.readBytes(socket.getOutputStream(), bytes.readableBytes());
  }
}
