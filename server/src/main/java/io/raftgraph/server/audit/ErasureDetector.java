package io.raftgraph.server.audit;

import com.google.protobuf.WireFormat;
import io.raftgraph.protocol.v1.DeleteVertex;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;

/** Finds erasures in an encoded write without decoding it, because every write passes here. */
public final class ErasureDetector {
  private static final int MUTATION_TAG =
      WriteRequest.MUTATIONS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  /** All kinds of delete have the same field number for {@code erase}. */
  private static final int ERASE_TAG =
      DeleteVertex.ERASE_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;

  private ErasureDetector() {}

  /** Returns false for a malformed {@code request}, which the write path refuses. */
  public static boolean hasErasure(WireReader request) {
    try {
      while (request.hasRemaining()) {
        int tag = request.readVarint32();
        if (tag != MUTATION_TAG) {
          request.skipField(tag);
        } else if (isErasingMutation(request, readEnd(request))) {
          return true;
        }
      }
      return false;
    } catch (MalformedDataException _) {
      return false;
    }
  }

  private static boolean isErasingMutation(WireReader input, long end) {
    while (input.position() < end) {
      int tag = input.readVarint32();
      if (!isDeleteTag(tag)) {
        input.skipField(tag);
      } else if (isErasingDelete(input, readEnd(input))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isErasingDelete(WireReader input, long end) {
    while (input.position() < end) {
      int tag = input.readVarint32();
      if (tag != ERASE_TAG) {
        input.skipField(tag);
      } else if (input.readVarint() != 0) {
        return true;
      }
    }
    return false;
  }

  private static boolean isDeleteTag(int tag) {
    return WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED
        && switch (WireFormat.getTagFieldNumber(tag)) {
          case Mutation.DELETE_VERTEX_FIELD_NUMBER,
              Mutation.DELETE_EDGE_FIELD_NUMBER,
              Mutation.DELETE_EDGES_FIELD_NUMBER ->
              true;
          default -> false;
        };
  }

  private static long readEnd(WireReader input) {
    long length = input.readVarint32();
    return input.position() + length;
  }
}
