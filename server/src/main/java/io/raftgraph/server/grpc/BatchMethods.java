package io.raftgraph.server.grpc;

import com.google.protobuf.WireFormat;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.BatchCall;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.server.api.ApiMethod;
import io.raftgraph.server.api.ApiMethods;
import org.jspecify.annotations.Nullable;

/** The alternatives of {@code BatchCall.request}. */
final class BatchMethods {
  static final int NO_SHARD = -1;

  /** As a field number: whichever alternative of a oneof is present. */
  private static final int ANY_FIELD = 0;

  private static final @Nullable ApiMethod[] BY_FIELD_NUMBER =
      ApiMethods.indexAlternatives(BatchCall.getDescriptor());

  private BatchMethods() {}

  /** Returns the alternative with {@code fieldNumber}, or null. */
  static @Nullable ApiMethod findMethod(int fieldNumber) {
    return fieldNumber < BY_FIELD_NUMBER.length ? BY_FIELD_NUMBER[fieldNumber] : null;
  }

  /** Returns the first shard of the encoded {@code write}, or {@link #NO_SHARD}. Only a hint. */
  static int findWriteShard(WireReader write, int shardCount) {
    try {
      // Every kind of mutation has its deciding vertex in the same field.
      return enterField(write, WriteRequest.MUTATIONS_FIELD_NUMBER)
              && enterField(write, ANY_FIELD)
              && enterField(write, PutVertex.VERTEX_FIELD_NUMBER)
          ? ShardRouting.getShard(
              ShardRouting.hashVertex(write.array(), write.position(), write.remaining()),
              shardCount)
          : NO_SHARD;
    } catch (MalformedDataException _) {
      return NO_SHARD;
    }
  }

  private static boolean enterField(WireReader message, int fieldNumber) {
    while (message.hasRemaining()) {
      int tag = message.readVarint32();
      if (fieldNumber == ANY_FIELD || WireFormat.getTagFieldNumber(tag) == fieldNumber) {
        int length = message.readVarint32();
        message.wrap(message.array(), message.skip(length), length);
        return true;
      }
      message.skipField(tag);
    }
    return false;
  }
}
