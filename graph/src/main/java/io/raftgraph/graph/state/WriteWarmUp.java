package io.raftgraph.graph.state;

import io.raftgraph.graph.mutation.MutationValidator;
import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Runs synthetic writes through scratch shards in memory, so that the JVM compiles the write path
 * before the first load arrives. It touches no replica, file or socket.
 */
public final class WriteWarmUp {
  private static final int ROUND_COUNT = 80;
  private static final int SHARD_COUNT = 2;
  private static final int MUTATION_COUNT = 2000;
  private static final int BULK_REQUEST_BYTES = 24 << 10;
  private static final int SINGLE_MUTATION_COUNT = 100;

  /** A leader and one follower. */
  private static final class Shard implements AutoCloseable {
    final ShardState leader;
    final ShardState follower;
    final Evaluator evaluator;
    final WireWriter request = new WireWriter();

    Shard(int shard) {
      leader = new ShardState(shard, SHARD_COUNT);
      follower = new ShardState(shard, SHARD_COUNT);
      evaluator = leader.beginLeading(0, () -> Integer.MAX_VALUE, () -> {});
    }

    void applyOpenEntry() {
      byte[] payload = evaluator.takeEntry(true);
      leader.apply(0, payload);
      leader.getGraph().applyQueue();
      follower.apply(0, payload);
    }

    @Override
    public void close() {
      leader.close();
      follower.close();
    }
  }

  private final MutationValidator validator = new MutationValidator();
  private final List<Slice> mutations =
      IntStream.range(0, MUTATION_COUNT)
          .mapToObj(index -> Slice.of(createMutation(index).toByteArray()))
          .toList();

  WriteWarmUp() {}

  /** Takes a few seconds of CPU time. */
  public static void runRounds() {
    WriteWarmUp warmUp = new WriteWarmUp();
    for (int round = 0; round < ROUND_COUNT; round++) {
      warmUp.runRound();
    }
  }

  /**
   * Writes the mutations to new shards, and returns the number of edge halves of their followers.
   */
  long runRound() {
    try (Shard first = new Shard(0);
        Shard second = new Shard(1)) {
      for (int index = 0; index < MUTATION_COUNT; index++) {
        MutationView mutation = validator.validate(mutations.get(index), index);
        boolean isFirst = first.leader.getShardOf(mutation.vertex) == 0;
        Shard source = isFirst ? first : second;
        mutation.encode(source.request);
        if (source.request.size() >= BULK_REQUEST_BYTES
            || index >= MUTATION_COUNT - SINGLE_MUTATION_COUNT) {
          writeRequest(source, isFirst ? second : first, index);
        }
      }
      return countHalves(first.follower.getGraph()) + countHalves(second.follower.getGraph());
    }
  }

  private static void writeRequest(Shard source, Shard target, int index) {
    RequestKey key = RequestKey.of("", new WireWriter().writeInt(index).toByteArray());
    source.evaluator.evaluate(
        new RequestIdentity(key, 0, 0), new WireReader(source.request.toByteArray()));
    source.request.clear();
    source.applyOpenEntry();
    MirrorLink link = source.leader.getLink(target.leader.getShard());
    MirrorLink.OutboxPosition head = link.getHead();
    WireWriter mirrors = new WireWriter();
    link.writeMirrors(head, link.advancePosition(head, Long.MAX_VALUE, Long.MAX_VALUE), mirrors);
    target.evaluator.acceptMirrors(
        new MirrorBatchHeader(source.leader.getShard(), 0, 1, head.version(), true, 0),
        new WireReader(mirrors.toByteArray()));
    target.applyOpenEntry();
    source.evaluator.recordMirrorProgress(target.leader.getShard(), link.getTailVersion(), 1);
  }

  private static long countHalves(GraphStore graph) {
    return graph.getEdgeCount(EdgeDirection.OUT) + graph.getEdgeCount(EdgeDirection.IN);
  }

  /**
   * Of 20 mutations, one puts a vertex, one updates an edge, one deletes an edge, and the rest add
   * edges.
   */
  private static Mutation createMutation(int index) {
    Mutation.Builder mutation = Mutation.newBuilder();
    PutEdge edge = createEdge(index % 20 < 17 ? index : index - 10);
    switch (index % 20) {
      case 17 ->
          mutation
              .getPutVertexBuilder()
              .setVertex(edge.getSource())
              .addAllProperties(edge.getPropertiesList());
      case 18 -> mutation.setPutEdge(edge.toBuilder().addIncrements(edge.getProperties(0)));
      case 19 ->
          mutation
              .getDeleteEdgeBuilder()
              .setSource(edge.getSource())
              .setLabel(edge.getLabel())
              .setTarget(edge.getTarget())
              .setKey(edge.getKey());
      default -> mutation.setPutEdge(edge);
    }
    return mutation.build();
  }

  private static PutEdge createEdge(int index) {
    SplittableRandom random = new SplittableRandom(index);
    return PutEdge.newBuilder()
        .setSource(createVertex(random))
        .setLabel("edge")
        .setTarget(createVertex(random))
        .setKey(Long.toHexString(random.nextLong()))
        .setTimestampMs((1L << 40) + index + random.nextInt(100))
        .addProperties(Property.newBuilder().setName("number").setIntegerValue(index + 1L))
        .addProperties(Property.newBuilder().setName("text").setStringValue("value"))
        .build();
  }

  /** The distribution is skewed, so that some lists have several blocks. */
  private static VertexId createVertex(SplittableRandom random) {
    return VertexId.newBuilder()
        .setLabel("vertex")
        .setKey("vertex-key-" + random.nextInt(1 << random.nextInt(11)))
        .build();
  }
}
