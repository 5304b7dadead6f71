package io.raftgraph.engine.write;

import io.raftgraph.graph.mutation.MutationValidator;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.RaftGraphException;

/** Validates a write request ahead of the write path, for a caller that must act in between. */
public final class WriteValidation {
  private WriteValidation() {}

  /** Throws {@link RaftGraphException} if a field of the request or of a mutation is invalid. */
  public static void checkRequest(byte[] encodedRequest) {
    RequestEnvelope request = new RequestEnvelope();
    request.decode(Slice.of(encodedRequest));
    MutationValidator validator = new MutationValidator();
    validator.setAllowsLargeTimestamps(request.allowsLargeTimestamps);
    validator.setAllowsSmallTimestamps(request.allowsSmallTimestamps);
    for (int index = 0; index < request.mutationCount; index++) {
      validator.validate(request.readMutation(), index);
    }
  }
}
