package io.raftgraph.engine.query.page;

import com.google.protobuf.Message;
import io.raftgraph.engine.query.request.QueryValidator;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Base64;
import java.util.function.Function;

/**
 * Encodes the position of a paged read as unpadded base64url of: format version, position, and a
 * checksum of the position together with the request fields that must not change between pages.
 */
final class PageToken {
  private static final int FORMAT_VERSION = 1;

  private PageToken() {}

  /** Appends the {@code next_page_token} field to {@code response}. */
  static void writeField(Message query, WireWriter position, WireWriter response) {
    byte[] positionBytes = position.toByteArray();
    WireWriter token =
        new WireWriter()
            .writeByte(FORMAT_VERSION)
            .writeBytes(positionBytes)
            .writeInt(computeChecksum(query.toByteArray(), positionBytes));
    response
        .writeDelimitedTag(TraverseResponse.NEXT_PAGE_TOKEN_FIELD_NUMBER)
        .writeBytes(Base64.getUrlEncoder().withoutPadding().encode(token.toByteArray()));
  }

  /**
   * Decodes {@code text}, or throws INVALID_ARGUMENT.
   *
   * @param readPosition throws {@link MalformedDataException} for an invalid position
   */
  static <T> T decode(String text, Message query, Function<WireReader, T> readPosition) {
    try {
      WireReader token = new WireReader(Base64.getUrlDecoder().decode(text));
      int version = token.readByte();
      byte[] position = token.readBytes();
      int checksum = token.readInt();
      if (version != FORMAT_VERSION
          || (checksum != computeChecksum(query.toByteArray(), position)
              && checksum != computeChecksum(LegacyQueryEncoding.encodeMessage(query), position))) {
        throw new MalformedDataException("wrong format version or checksum");
      }
      return readPosition.apply(new WireReader(position));
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          "page_token is malformed or belongs to another query; repeat the request with its next_page_token unchanged");
    }
  }

  /** Checks a vertex id from a token, which a client can forge, before the store receives it. */
  static void validateVertex(Slice id) {
    WireWriter delimited = new WireWriter();
    id.writeDelimited(delimited);
    VertexId vertex = new WireReader(delimited.toByteArray()).readMessage(VertexId.parser());
    QueryValidator.validateVertex(vertex, "page_token");
    if (!id.equals(Slice.of(vertex.toByteArray()))) {
      throw new MalformedDataException("the vertex id is not canonical");
    }
  }

  private static int computeChecksum(byte[] query, byte[] position) {
    return (int) new Slice().wrap(new WireWriter().writeBytes(query).writeRaw(position)).hash64();
  }
}
