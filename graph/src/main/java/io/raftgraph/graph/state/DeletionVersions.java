package io.raftgraph.graph.state;

import io.raftgraph.graph.mutation.ResultReader;
import io.raftgraph.graph.mutation.ResultWriter;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.graph.outcome.RequestOutcome;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * The result versions of {@link Deletion}s. A request's outcome is logged before they are known, so
 * the last step of each deletion logs its version as an outcome of its own, which expires no
 * earlier.
 */
public final class DeletionVersions {
  /** Not a valid name of a credential. */
  private static final String PRINCIPAL = "\0deletion";

  private DeletionVersions() {}

  /**
   * Returns the results of {@code outcome} with the versions of its deletions, whose last steps
   * must be applied.
   */
  public static Slice completeResults(ShardState state, RequestOutcome outcome) {
    ResultReader input = new ResultReader(new WireReader(outcome.results().toByteArray()));
    ResultWriter output = new ResultWriter();
    output.begin();
    int deletionIndex = 0;
    while (input.next()) {
      boolean isDeletion =
          input.outcome() == MutationResult.Outcome.DELETED && input.version() == 0;
      RequestOutcome lastStep =
          isDeletion ? state.getOutcomes().find(getKey(outcome.identity(), deletionIndex++)) : null;
      output.addResult(
          input.outcome(),
          lastStep == null
              ? input.version()
              : new WireReader(lastStep.results().toByteArray()).readVarint());
    }
    return Slice.of(output.toByteArray());
  }

  /**
   * Includes the submission id, because the request's id may be used again before this key expires.
   */
  static RequestKey getKey(RequestIdentity request, int deletionIndex) {
    WireWriter id = new WireWriter().writeInt(deletionIndex);
    request.encode(id);
    return RequestKey.of(PRINCIPAL, id.toByteArray());
  }

  static RequestOutcome createOutcome(RequestKey key, long version) {
    return new RequestOutcome(
        new RequestIdentity(key, 0, 0),
        Slice.of(new WireWriter().writeVarint(version).toByteArray()));
  }
}
