package io.raftgraph.protocol.compact;

import com.google.protobuf.CodedOutputStream;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * A message as the sequences of the {@link CompactFormat}, without the length that precedes them.
 * They refer to nothing before their start, so they can follow any sequence that has no match.
 *
 * @param sequences valid from offset 0 to {@code length}
 */
@SuppressWarnings("ArrayRecordComponent")
public record CompactMessage(byte[] sequences, int length, int decodedLength) {
  /** Returns an equal message that shares no array with this one. */
  public CompactMessage copy() {
    return new CompactMessage(Arrays.copyOf(sequences, length), length, decodedLength);
  }

  /** Appends the whole encoding, which {@link CompactDecoder} reads. */
  public void writeEncoding(WireWriter output) {
    output.writeVarint(decodedLength).writeRaw(sequences, 0, length);
  }

  /** Returns the number of bytes that {@link #writeEncoding} appends. */
  public int getEncodingSize() {
    return CodedOutputStream.computeUInt32SizeNoTag(decodedLength) + length;
  }

  /** Returns a new array whose first {@link #decodedLength} bytes are the message. */
  public byte[] decode() {
    byte[] message = new byte[decodedLength + CompactDecoder.PADDING_BYTES];
    CompactDecoder.decodeSequences(new WireReader(sequences, 0, length), message, decodedLength);
    return message;
  }
}
