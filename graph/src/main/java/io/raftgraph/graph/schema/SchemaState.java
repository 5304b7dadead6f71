package io.raftgraph.graph.schema;

import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's schema and its change in progress. The metadata group decides each revision, and
 * the shards log copies.
 *
 * @param revision rises with every change of this record; its high bits are the history epoch of
 *     the metadata group, so it also rises across a loss of that group's log
 * @param version the revision in which {@code accepted} was accepted
 * @param candidate the schema that the data is being validated against
 * @param refusedRevision the last revision whose candidate was refused
 */
public record SchemaState(
    long revision,
    long version,
    CompiledSchema accepted,
    @Nullable CompiledSchema candidate,
    long refusedRevision) {
  public static final SchemaState INITIAL = new SchemaState(0, 0, CompiledSchema.EMPTY, null, 0);

  private static final int EPOCH_SHIFT = 32;

  public static SchemaState decode(WireReader input) {
    return new SchemaState(
        input.readVarint(),
        input.readVarint(),
        readSchema(input),
        input.readBoolean() ? readSchema(input) : null,
        input.readVarint());
  }

  public WireWriter encode(WireWriter output) {
    output.writeVarint(revision).writeVarint(version).writeMessage(accepted.getMessage());
    output.writeBoolean(candidate != null);
    if (candidate != null) {
      output.writeMessage(candidate.getMessage());
    }
    return output.writeVarint(refusedRevision);
  }

  public int getEpoch() {
    return (int) (revision >>> EPOCH_SHIFT);
  }

  /** Returns the next revision, which validates {@code schema} instead of any other candidate. */
  public SchemaState proposeSchema(CompiledSchema schema, int epoch) {
    return new SchemaState(getNextRevision(epoch), version, accepted, schema, refusedRevision);
  }

  /** Returns the next revision, which has {@code schema} and no candidate. */
  public SchemaState acceptSchema(CompiledSchema schema, int epoch) {
    long next = getNextRevision(epoch);
    return new SchemaState(next, next, schema, null, refusedRevision);
  }

  public SchemaState refuseCandidate() {
    return new SchemaState(revision + 1, version, accepted, null, revision);
  }

  /** Returns the same schemas in a revision that follows all those of earlier epochs. */
  public SchemaState moveToEpoch(int epoch) {
    return new SchemaState(getNextRevision(epoch), version, accepted, candidate, refusedRevision);
  }

  private long getNextRevision(int epoch) {
    return Math.max(revision, (long) epoch << EPOCH_SHIFT) + 1;
  }

  private static CompiledSchema readSchema(WireReader input) {
    return new CompiledSchema(input.readMessage(Schema.parser()));
  }
}
