package io.raftgraph.graph.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.engine.wire.FeatureRange;
import io.raftgraph.graph.log.EntryCompression;
import io.raftgraph.graph.log.HiddenRecord;
import io.raftgraph.graph.log.Origins;
import io.raftgraph.graph.mutation.MutationValidator;
import io.raftgraph.graph.mutation.ResultReader;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.graph.outcome.RequestOutcome;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.SnapshotWriter;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.MergeLock;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.testing.upgrade.Samples;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** See {@link Samples}. */
public final class GraphSamples {
  private static final int COMPRESSED_HEADER_BYTES = 25;

  /** A vertex of shard 0 of 2. */
  private static final VertexId SOURCE =
      IntStream.range(0, 100)
          .mapToObj(index -> Elements.createVertexId("account", "s" + index))
          .filter(vertex -> ShardState.getShardOf(Slice.of(vertex.toByteArray()), 2) == 0)
          .findFirst()
          .orElseThrow();

  private GraphSamples() {}

  public static void addTo(Samples samples) {
    RequestIdentity identity =
        new RequestIdentity(RequestKey.of("principal", new byte[] {1}), 201, 202);
    samples.add("RequestIdentity", identity::encode);
    samples.add("MirrorBatchHeader", new MirrorBatchHeader(2, 7, 201, 202, true, 203)::encode);
    samples.add("MutationView", output -> encodeMutations(createMutations(), output));
    Mutation.Builder limitedPut = Mutation.newBuilder();
    limitedPut
        .getPutEdgeBuilder()
        .setSource(SOURCE)
        .setLabel("paid")
        .setTarget(SOURCE)
        .addIfWithinBuilder()
        .setWindowMs(201)
        .setMaxCount(202)
        .setProperty("amount")
        .getMaxSumBuilder()
        .setIntegerValue(203);
    samples.add(
        "MutationView with if_within",
        output -> encodeMutations(List.of(limitedPut.build()), output));
    samples.add(
        "MutationView with CypherConditions",
        output -> encodeMutations(createCypherConditions(), output));
    byte[] deletion =
        Deletion.encode(
            DeleteEdges.newBuilder().setVertex(SOURCE).build(), true, new long[] {201, 202});
    Slice origin = Origins.encode("job", Slice.of("id"));
    samples.add("Deletion", Deletion.appendRequest(deletion, identity.key(), origin));
    samples.add(
        "Deletion that includes updates",
        Deletion.encode(
            DeleteEdges.newBuilder().setVertex(SOURCE).build(), true, true, new long[0]));
    samples.add("Origins", origin.toByteArray());
    for (HiddenRecord kind : HiddenRecord.values()) {
      samples.add("HiddenRecord " + kind, new byte[] {(byte) kind.code});
    }
    for (int level = ShardState.FIRST_FEATURE_LEVEL;
        level <= FeatureRange.SUPPORTED.max();
        level++) {
      try (ShardState state = new ShardState(0, 2)) {
        addEntriesAndSnapshot(samples, state, level, identity);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static List<Mutation> createCypherConditions() {
    Mutation.Builder lock = Mutation.newBuilder();
    lock.getDeleteEdgeBuilder()
        .setSource(SOURCE)
        .setLabel("paid")
        .setTarget(SOURCE)
        .getLockBuilder()
        .setAction(MergeLock.Action.BREAK)
        .setName(201)
        .setHolder(202);
    Mutation.Builder delete = Mutation.newBuilder();
    delete
        .getDeleteVertexBuilder()
        .setVertex(SOURCE)
        .getIfEdgesUnchangedBuilder()
        .addLabels("paid")
        .addMaxVersionsBuilder()
        .setShard(1)
        .setVersion(203);
    return List.of(lock.build(), delete.build());
  }

  private static void addEntriesAndSnapshot(
      Samples samples, ShardState state, int level, RequestIdentity identity) throws IOException {
    Evaluator evaluator = state.beginLeading(0, () -> 1_000_000, () -> {});
    evaluator.setSystemValue(
        ShardState.FEATURE_LEVEL_KEY, new WireWriter().writeVarint(level).toByteArray());
    state.apply(1, evaluator.takeEntry(false));

    WireWriter mutations = new WireWriter();
    encodeMutations(createMutations(), mutations);
    if (level >= 2) {
      VertexId target = Elements.createVertexId("account", "t6");
      encodeMutations(
          List.of(Mutations.putEdge(SOURCE, "paid", target, "", 204, Map.of())), mutations);
    }
    RequestOutcome outcome =
        evaluator.evaluate(
            identity,
            Origins.encode("job", Slice.of("id")),
            new WireReader(mutations.toByteArray()));
    assertThat(new ResultReader(new WireReader(outcome.results().toByteArray())).rejection())
        .isNull();
    evaluator.setSystemValue("absent", null);
    evaluator.recordMirrorProgress(1, 0, 201);
    evaluator.advanceOutcomeTime(2_000_000, 0);
    evaluator.expireOutcomes(202);
    evaluator.getRebuildEvaluator().setLinkPositions(1, 0, 203);
    byte[] entry = evaluator.takeEntry(false);
    state.apply(2, entry);
    String suffix = " at level " + level;
    samples.add("EntryWriter" + suffix, entry);
    samples.add("EntryCompression packed" + suffix, EntryCompression.pack(entry));
    // The output of zstd may change with its version, so only the header is pinned.
    samples.add(
        "EntryCompression compressed" + suffix,
        Arrays.copyOf(EntryCompression.compress(entry), COMPRESSED_HEADER_BYTES));
    MirrorLink link = state.getLink(1);
    assertThat(link.getTailVersion()).isPositive();
    samples.add(
        "MirrorLink" + suffix,
        output ->
            link.writeMirrors(
                link.getHead(),
                link.advancePosition(link.getHead(), Long.MAX_VALUE, 1 << 20),
                output));

    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    try (FrozenState frozen = state.freeze()) {
      SnapshotWriter writer = new SnapshotWriter(frozen.graph(), frozen.sections(), snapshot);
      while (!writer.writeNext(1 << 20)) {}
    }
    samples.add("SnapshotWriter" + suffix, snapshot.toByteArray());
  }

  /** Covers the key formats, the property types, a list with an index, updates and deletes. */
  private static List<Mutation> createMutations() {
    Map<String, Object> properties =
        new TreeMap<>(
            Map.of(
                "integer",
                7L,
                "double",
                7.5,
                "string",
                "text",
                "boolean",
                true,
                "list",
                List.of(1L, 2L)));
    List<Mutation> mutations = new ArrayList<>(List.of(Mutations.putVertex(SOURCE, properties)));
    List<String> keys =
        List.of(
            "",
            "12345",
            "acct-007",
            "deadbeef",
            "123e4567-e89b-12d3-a456-426614174000",
            "any Text");
    for (int index = 0; index < 600; index++) {
      VertexId target =
          Elements.createVertexId(
              "account", index < keys.size() && index > 0 ? keys.get(index) : "t" + index);
      mutations.add(
          Mutations.putEdge(
              SOURCE,
              "paid",
              target,
              keys.get(index % keys.size()),
              1_700_000_000_000L + index / 2,
              properties));
    }
    mutations.add(Mutations.withIfExists(Mutations.putVertex(SOURCE, Map.of("integer", 8L))));
    mutations.add(
        Mutations.deleteEdge(SOURCE, "paid", Elements.createVertexId("account", "t0"), ""));
    return mutations;
  }

  private static void encodeMutations(List<Mutation> mutations, WireWriter output) {
    MutationValidator validator = new MutationValidator();
    mutations.forEach(
        mutation -> validator.validate(Slice.of(mutation.toByteArray()), 0).encode(output));
  }
}
