package io.raftgraph.graph.schema;

import static java.util.Objects.requireNonNull;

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
 * @param validationEpoch if this revision accepts the candidate of the one before it: the highest
 *     history epoch in which a shard has prepared that. Otherwise {@link #NOT_VALIDATED}
 */
public record SchemaState(
    long revision,
    long version,
    CompiledSchema accepted,
    @Nullable CompiledSchema candidate,
    long refusedRevision,
    int validationEpoch) {
  public static final int NOT_VALIDATED = -1;
  public static final SchemaState INITIAL =
      new SchemaState(0, 0, CompiledSchema.EMPTY, null, 0, NOT_VALIDATED);

  private static final int EPOCH_SHIFT = 32;

  public static SchemaState decode(WireReader input) {
    return new SchemaState(
        input.readVarint(),
        input.readVarint(),
        readSchema(input),
        input.readBoolean() ? readSchema(input) : null,
        input.readVarint(),
        input.readVarint32() - 1);
  }

  public WireWriter encode(WireWriter output) {
    output.writeVarint(revision).writeVarint(version).writeMessage(accepted.getMessage());
    output.writeBoolean(candidate != null);
    if (candidate != null) {
      output.writeMessage(candidate.getMessage());
    }
    return output.writeVarint(refusedRevision).writeVarint(validationEpoch + 1);
  }

  public int getEpoch() {
    return (int) (revision >>> EPOCH_SHIFT);
  }

  /** Returns the next revision, which validates {@code schema} instead of any other candidate. */
  public SchemaState proposeSchema(CompiledSchema schema, int epoch) {
    return new SchemaState(
        getNextRevision(epoch), version, accepted, schema, refusedRevision, NOT_VALIDATED);
  }

  /** Returns the next revision, which has {@code schema} and no candidate. */
  public SchemaState acceptSchema(CompiledSchema schema, int epoch) {
    long next = getNextRevision(epoch);
    return new SchemaState(next, next, schema, null, refusedRevision, NOT_VALIDATED);
  }

  /** Returns the next revision, which accepts the candidate that all shards have prepared. */
  public SchemaState acceptCandidate(int maxShardEpoch) {
    return new SchemaState(
        revision + 1,
        revision + 1,
        requireNonNull(candidate),
        null,
        refusedRevision,
        maxShardEpoch);
  }

  public SchemaState refuseCandidate() {
    return new SchemaState(revision + 1, version, accepted, null, revision, NOT_VALIDATED);
  }

  /** Returns the same schemas in a revision that follows all those of earlier epochs. */
  public SchemaState moveToEpoch(int epoch) {
    return new SchemaState(
        getNextRevision(epoch), version, accepted, candidate, refusedRevision, NOT_VALIDATED);
  }

  private long getNextRevision(int epoch) {
    return Math.max(revision, (long) epoch << EPOCH_SHIFT) + 1;
  }

  private static CompiledSchema readSchema(WireReader input) {
    return new CompiledSchema(input.readMessage(Schema.parser()));
  }
}
