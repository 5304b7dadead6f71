package io.raftgraph.graph.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.outcome.RequestOutcome;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphDigest;
import io.raftgraph.graph.store.RowCursor;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ShardStateModelTest {
  private static final String LONG_KEY = "k".repeat(200);

  @Property(tries = 60)
  void resultsAndStateEqualTheModelWhateverIsPending(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    GraphModel model = new GraphModel();
    List<RequestOutcome> outcomes = new ArrayList<>();
    try (TestShard shard = new TestShard(0, 1)) {
      for (int step = 0; step < 120; step++) {
        List<Mutation> request =
            Stream.generate(() -> createMutation(random)).limit(1 + random.nextInt(4)).toList();
        outcomes.add(shard.evaluate(request));
        assertThat(TestShard.describeResults(outcomes.getLast()))
            .isEqualTo(model.write(request, shard.timeMs));
        RequestOutcome earlier = outcomes.get(random.nextInt(outcomes.size()));
        assertThat(shard.evaluator.findOutcome(earlier.identity().key())).isEqualTo(earlier);
        advanceLog(shard, random);
        if (random.nextInt(50) == 0) {
          shard.commitAll();
          shard.restartLeader();
        }
      }
      shard.commitAll();
      assertThat(readElements(shard.follower, EdgeDirection.OUT)).isEqualTo(model.elements);
      assertThat(readElements(shard.follower, EdgeDirection.IN)).isEqualTo(model.elements);
      assertThat(TestShard.writeSnapshot(shard.leader))
          .isEqualTo(TestShard.writeSnapshot(shard.follower));
      assertImagesFormChains(shard.stream);
    }
  }

  @Property(tries = 60)
  void halvesAgreeDespiteLostRepeatedAndReorderedMirrors(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    List<TestShard> shards =
        IntStream.range(0, 3).mapToObj(shard -> new TestShard(shard, 3)).toList();
    for (int step = 0; step < 200; step++) {
      Mutation mutation = createMutation(random);
      Slice vertex = TestMutations.validateMutation(mutation).vertex;
      shards.get(shards.getFirst().leader.getShardOf(vertex)).evaluate(List.of(mutation));
      TestShard source = shards.get(random.nextInt(3));
      shipMirrors(
          source, shards.get(random.nextInt(3)), 100 * random.nextInt(3), random.nextInt(1, 1000));
      advanceLog(source, random);
      if (random.nextInt(60) == 0) {
        source.restartLeader();
      } else if (random.nextInt(30) == 0) {
        source.failOver();
      }
    }
    for (TestShard source : shards) {
      for (TestShard target : shards) {
        source.commitAll();
        shipMirrors(source, target, 0, Integer.MAX_VALUE);
        target.commitAll();
      }
    }
    Map<Object, GraphModel.Element> outElements = new HashMap<>();
    Map<Object, GraphModel.Element> inElements = new HashMap<>();
    for (TestShard shard : shards) {
      outElements.putAll(readElements(shard.follower, EdgeDirection.OUT));
      inElements.putAll(readElements(shard.follower, EdgeDirection.IN));
      assertImagesFormChains(shard.stream);
      assertThat(TestShard.writeSnapshot(shard.leader))
          .isEqualTo(TestShard.writeSnapshot(shard.follower));
      shard.close();
    }
    assertThat(inElements).isNotEmpty().isEqualTo(outElements);
  }

  @Property
  void rebuildRestoresAgreementAfterEitherShardLosesSavedWrites(@ForAll boolean isSourceLost)
      throws IOException {
    try (TestShard source = new TestShard(0, 2);
        TestShard target = new TestShard(1, 2);
        TestShard emptied = new TestShard(isSourceLost ? 0 : 1, 2)) {
      List<Mutation> puts = new ArrayList<>();
      for (int number = 0; puts.size() < 5; number++) {
        Mutation put =
            TestMutations.parseMutation(
                "put_edge {source <s%d> label: 'paid' target <t%d>}".formatted(number, number));
        MutationView view = TestMutations.validateMutation(put);
        if (source.leader.getShardOf(view.vertex) == 0
            && source.leader.getShardOf(view.target) == 1) {
          puts.add(put);
        }
      }
      source.evaluate(puts);
      for (int round = 0; round < 3; round++) {
        source.commitAll();
        shipMirrors(source, target, 0, Integer.MAX_VALUE);
        target.commitAll();
      }
      emptied.epoch = 1;
      TestShard newSource = isSourceLost ? emptied : source;
      TestShard newTarget = isSourceLost ? target : emptied;

      TestShard intact = isSourceLost ? target : source;
      RebuildEvaluator rebuild = emptied.evaluator.getRebuildEvaluator();
      int peerShard = intact.leader.getShard();
      rebuild.setLinkPositions(peerShard, 1000, 0);
      emptied.commitAll();
      for (RowCursor row = new RowCursor(intact.leader.getGraph(), new byte[0]); row.next(); ) {
        assertThat(row.isVertex() || rebuild.restoreHalf(EdgeImage.copyOf(row).toOtherHalf()))
            .isTrue();
      }
      rebuild.setLinkPositions(peerShard, 0, intact.leader.getLink(1 - peerShard).getTailVersion());
      emptied.commitAll();
      assertThat(emptied.follower.getLink(peerShard).getTailVersion()).isEqualTo(1000);
      shipMirrors(newSource, newTarget, 0, Integer.MAX_VALUE);
      newTarget.commitAll();

      GraphDigest sourceDigest = GraphDigest.compute(newSource.follower.getGraph());
      GraphDigest targetDigest = GraphDigest.compute(newTarget.follower.getGraph());
      assertThat(targetDigest.inEdgeCount()).isEqualTo(5);
      assertThat(targetDigest.inEdgeHash()).isEqualTo(sourceDigest.outEdgeHash());
    }
  }

  private static void shipMirrors(
      TestShard source, TestShard target, int skippedBytes, int batchBytes) {
    int sourceShard = source.leader.getShard();
    int targetShard = target.leader.getShard();
    MirrorLink link = source.leader.getLink(targetShard);
    var start = link.advancePosition(link.getHead(), Long.MAX_VALUE, skippedBytes);
    var end = link.advancePosition(start, Long.MAX_VALUE, batchBytes);
    WireWriter batch = new WireWriter();
    link.writeMirrors(start, end, batch);
    target.evaluator.acceptMirrors(
        new MirrorBatchHeader(sourceShard, source.epoch, 1, start.version(), skippedBytes == 0, 0),
        new WireReader(batch.toByteArray()));
    source.evaluator.recordMirrorProgress(
        targetShard, target.leader.getLink(sourceShard).getReceivedVersion(), 1);
  }

  private static void advanceLog(TestShard shard, Random random) throws IOException {
    if (random.nextInt(3) == 0) {
      shard.proposeEntry();
      shard.timeMs += random.nextInt(700);
    }
    if (random.nextInt(3) == 0) {
      shard.applyNextEntry();
    }
  }

  private static Mutation createMutation(Random random) {
    String vertex = "<v" + random.nextInt(5) + ">";
    String edge =
        "source %s label: '%s' target <v%d> key: '%s'"
            .formatted(
                vertex,
                chooseText(random, "paid", "used"),
                random.nextInt(5),
                chooseText(random, "", LONG_KEY));
    String condition = random.nextInt(8) == 0 ? " expected_version: " + random.nextInt(3) : "";
    condition += random.nextInt(10) == 0 ? " if_exists: true" : "";
    if (random.nextInt(6) == 0) {
      condition +=
          chooseText(
              random,
              " if_match {property: 'b' eq {string_value: 'x'}}",
              " if_match {property: 'b' exists: false}",
              " if_match {property: 'a' lt {double_value: 0.25}}",
              " if_match {not {property: 'b' lt {double_value: -3}}}");
    }
    String options =
        condition
            + chooseText(random, "", "", " replace: true")
            + chooseText(
                random, "", " properties {name: 'b'}", " properties {name: 'b' string_value: 'x'}")
            + chooseText(random, "", " properties {name: 'a' integer_value: 0}")
            + chooseText(
                random,
                "",
                "",
                "",
                " increments {name: 'b' integer_value: -3}",
                " increments {name: 'a' double_value: 0.5}");
    String timestamp =
        chooseText(random, "", " timestamp_ms: " + random.nextInt(-1, 3))
            + chooseText(random, "", " timestamp_merge: MAX", " timestamp_merge: KEEP");
    String putEdge = "put_edge {" + edge + options + timestamp + "}";
    return TestMutations.parseMutation(
        chooseText(
            random,
            "put_vertex {vertex " + vertex + options + "}",
            putEdge,
            putEdge,
            "delete_edge {" + edge + condition + "}"));
  }

  private static String chooseText(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** Reads the vertices and the edge halves of {@code direction}; each half's vertex must exist. */
  private static Map<Object, GraphModel.Element> readElements(
      ShardState state, EdgeDirection direction) throws IOException {
    Map<Object, GraphModel.Element> elements = new HashMap<>();
    RowCursor row = new RowCursor(state.getGraph(), new byte[0]);
    while (row.next()) {
      assertThat(state.getGraph().getVertexVersion(row.vertex())).isPositive();
      var element =
          new GraphModel.Element(
              row.version(), row.isVertex() ? 0 : row.timestampMs(), new TreeMap<>());
      PropertyMap.parseFrom(row.properties().toByteArray())
          .getPropertiesList()
          .forEach(property -> element.properties().put(property.getName(), property));
      if (row.isVertex()) {
        elements.put(VertexId.parseFrom(row.vertex().toByteArray()), element);
      } else if (row.direction() == direction) {
        elements.put(
            List.of(
                VertexId.parseFrom(row.source().toByteArray()),
                row.label().toUtf8String(),
                VertexId.parseFrom(row.target().toByteArray()),
                row.key().toUtf8String()),
            element);
      }
    }
    return elements;
  }

  /** Asserts that each change's {@code before} is the previous {@code after} of its element. */
  private static void assertImagesFormChains(List<Change> stream) {
    Map<Object, PropertyMap> images = new HashMap<>();
    for (Change change : stream) {
      Object id =
          List.of(
              change.getOperation().name().endsWith("IN_EDGE"),
              change.getVertex(),
              change.getEdge().toBuilder().clearTimestampMs().clearVersion().build());
      PropertyMap previous =
          change.hasAfter() ? images.put(id, change.getAfter()) : images.remove(id);
      assertThat(change.hasBefore() ? change.getBefore() : null).isEqualTo(previous);
    }
  }
}
