package io.raftgraph.server.grpc;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.BatchCall;
import io.raftgraph.protocol.v1.BatchResult;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.server.api.ApiMethod;
import io.raftgraph.server.api.ApiMethods;
import org.jspecify.annotations.Nullable;

/**
 * One alternative of {@code BatchCall.request}.
 *
 * @param routingPath the field numbers that lead from the request to the {@code VertexId} whose
 *     shard it needs first
 */
record BatchMethod(ApiMethod method, int[] routingPath) {
  static final int NO_SHARD = -1;

  /** In a routing path: whichever alternative of a oneof is present. */
  private static final int ANY_FIELD = 0;

  private static final @Nullable BatchMethod[] BY_FIELD_NUMBER = createMethods();

  /** Returns the alternative with {@code fieldNumber}, or null. */
  static @Nullable BatchMethod find(int fieldNumber) {
    return fieldNumber < BY_FIELD_NUMBER.length ? BY_FIELD_NUMBER[fieldNumber] : null;
  }

  /** Returns the first shard of the encoded {@code request}, or {@link #NO_SHARD}. Only a hint. */
  int findShard(WireReader request, int shardCount) {
    try {
      for (int fieldNumber : routingPath) {
        if (!enterField(request, fieldNumber)) {
          return NO_SHARD;
        }
      }
    } catch (MalformedDataException e) {
      return NO_SHARD;
    }
    return ShardRouting.getShard(
        ShardRouting.hashVertex(request.array(), request.position(), request.remaining()),
        shardCount);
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

  private static @Nullable BatchMethod[] createMethods() {
    @Nullable BatchMethod[] methods = new BatchMethod[BatchResult.ERROR_FIELD_NUMBER];
    for (FieldDescriptor field : BatchCall.getDescriptor().getOneofs().getFirst().getFields()) {
      // Every read has its start vertex in field 1, as every mutation has its deciding vertex.
      int[] routingPath =
          field.getNumber() == BatchCall.WRITE_FIELD_NUMBER
              ? new int[] {
                WriteRequest.MUTATIONS_FIELD_NUMBER, ANY_FIELD, PutVertex.VERTEX_FIELD_NUMBER
              }
              : new int[] {TraverseRequest.START_FIELD_NUMBER};
      methods[field.getNumber()] =
          new BatchMethod(ApiMethods.getByRequestType(field.getMessageType()), routingPath);
    }
    return methods;
  }
}
