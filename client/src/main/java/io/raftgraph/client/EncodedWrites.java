package io.raftgraph.client;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.wire.WireWriter;
import java.io.IOException;
import java.util.Arrays;

/** Reads and replaces the id and the first attempt time of an encoded {@link WriteRequest}. */
final class EncodedWrites {
  private static final int REQUEST_ID_TAG =
      (WriteRequest.REQUEST_ID_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int FIRST_ATTEMPT_TIME_TAG =
      (WriteRequest.FIRST_ATTEMPT_TIME_MS_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_VARINT;

  private EncodedWrites() {}

  /** Returns only those two fields of {@code request}, without parsing its mutations. */
  static WriteRequest readIdentity(WireWriter request) throws IOException {
    WriteRequest.Builder identity = WriteRequest.newBuilder();
    CodedInputStream input = CodedInputStream.newInstance(request.array(), 0, request.size());
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (tag) {
        case REQUEST_ID_TAG -> identity.setRequestId(input.readStringRequireUtf8());
        case FIRST_ATTEMPT_TIME_TAG -> identity.setFirstAttemptTimeMs(input.readInt64());
        default -> input.skipField(tag);
      }
    }
    return identity.build();
  }

  /** The last occurrence of a field wins, so the fields of {@code identity} take effect. */
  static byte[] appendIdentity(byte[] request, int length, WriteRequest identity) {
    byte[] suffix = identity.toByteArray();
    byte[] encoded = Arrays.copyOf(request, length + suffix.length);
    System.arraycopy(suffix, 0, encoded, length, suffix.length);
    return encoded;
  }
}
