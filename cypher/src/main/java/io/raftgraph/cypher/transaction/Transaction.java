package io.raftgraph.cypher.transaction;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.Graph;
import io.raftgraph.cypher.graph.IndexCommand;
import io.raftgraph.cypher.graph.Mutation;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;

/**
 * Buffers the writes of its statements, and sends them as one write request. Reads are read
 * committed. To roll back, drop the transaction; a failed statement makes it unusable.
 */
public final class Transaction {
  private static final int MAX_INDEX_COMMAND_COUNT = 100;

  private final Graph graph;
  private final InstantSource clock;
  private final RandomGenerator random;
  private final boolean allowPartial;
  private final Instant startTime;
  private final Incarnations incarnations = new Incarnations();
  private final WriteBuffer buffer = new WriteBuffer(incarnations);
  private final CommittedBatches batches = new CommittedBatches(incarnations);
  private final List<IndexCommand> indexCommands = new ArrayList<>();
  private boolean open = true;

  /**
   * {@code clock} returns {@link Instant#EPOCH} until it knows the time. {@code random} generates
   * keys, so its sequences must differ between transactions and nodes.
   */
  public Transaction(
      Graph graph, InstantSource clock, RandomGenerator random, boolean allowPartial) {
    this.graph = graph;
    this.clock = clock;
    this.random = random;
    this.allowPartial = allowPartial;
    startTime = clock.instant();
  }

  /** Throws if the time was unknown when the transaction began. */
  public void checkClock() {
    if (startTime.equals(Instant.EPOCH)) {
      throw createClockError();
    }
  }

  public static CypherException createClockError() {
    return new CypherException(
        ErrorKind.UNAVAILABLE,
        "This node has not yet synchronized its clock with the cluster; retry");
  }

  public Instant getStartTime() {
    return startTime;
  }

  /** Returns the estimated size of the buffered writes. */
  public long getBufferedBytes() {
    return buffer.getEstimatedBytes();
  }

  public Instant getCurrentTime() {
    return clock.instant();
  }

  public RandomGenerator getRandom() {
    return random;
  }

  /** Makes the commit apply {@code command}. */
  public void addIndexCommand(IndexCommand command) {
    if (command instanceof IndexCommand.AcceptKey) {
      return;
    }
    if (indexCommands.size() == MAX_INDEX_COMMAND_COUNT) {
      throw new CypherException(
          ErrorKind.LIMIT_EXCEEDED,
          "A transaction has at most " + MAX_INDEX_COMMAND_COUNT + " index commands");
    }
    indexCommands.add(command);
  }

  /** Runs one statement. Unless {@code statement} returns normally, the transaction is closed. */
  public <T> T runStatement(
      boolean writes,
      WriteTargets targets,
      VertexUsage usage,
      Budget budget,
      BiFunction<GraphReader, GraphWriter, T> statement) {
    close();
    if (writes) {
      checkClock();
    }
    GraphReader reader =
        new GraphReader(
            new StoredGraph(graph, incarnations, budget), buffer, batches, writes, targets, usage);
    try {
      T result =
          statement.apply(
              reader, new GraphWriter(reader, buffer, random, startTime.toEpochMilli(), budget));
      open = true;
      return result;
    } catch (CypherException e) {
      throw batches.describeFailure(e);
    }
  }

  /**
   * Commits the writes of {@code rowCount} rows of the running statement, whose view is {@code
   * reader}. They need not be atomic.
   */
  public void commitBatch(GraphReader reader, int rowCount, Budget budget) {
    reader.checkInHalves();
    List<Mutation> mutations = createMutations(budget);
    long[] versions = sendWrites(mutations, true, budget);
    batches.addBatch(buffer, rowCount, budget);
    reader.finishBatch(mutations, versions);
    buffer.clear();
  }

  /**
   * Sends the writes, or refuses them all if they cannot be atomic and a partial result is not
   * allowed.
   */
  public void commit(Budget budget) {
    close();
    if (!indexCommands.isEmpty()) {
      if (!buffer.isEmpty()) {
        throw CypherException.createUnsupported(
            "A transaction that changes both indexes and data", null);
      }
      graph.changeIndexes(indexCommands, budget);
    }
    try {
      var _ = sendWrites(createMutations(budget), allowPartial, budget);
    } catch (CypherException e) {
      throw batches.describeFailure(e);
    }
  }

  private List<Mutation> createMutations(Budget budget) {
    OrphanDeletion.deleteSharedEdges(buffer, new StoredGraph(graph, incarnations, budget));
    return buffer.toMutations(graph);
  }

  private long[] sendWrites(List<Mutation> mutations, boolean mayBePartial, Budget budget) {
    if (mutations.isEmpty()) {
      return new long[0];
    }
    long decidingVertexCount =
        mutations.stream()
            .filter(Mutation::isChange)
            .map(Mutation::getDecidingVertex)
            .distinct()
            .count();
    if (decidingVertexCount > 1 && !mayBePartial && !graph.hasOneShard()) {
      throw new CypherException(
          ErrorKind.NOT_ATOMIC,
          "The transaction changes "
              + decidingVertexCount
              + " nodes or their outgoing relationships, and only changes of one are atomic. None of them was written. Split it, set the transaction metadata allow_partial: true, or use CALL {} IN TRANSACTIONS");
    }
    budget.checkDeadline();
    return graph.write(mutations, budget);
  }

  private void close() {
    if (!open) {
      throw new IllegalStateException(
          "The transaction is committed, has failed, or is running a statement");
    }
    open = false;
  }
}
