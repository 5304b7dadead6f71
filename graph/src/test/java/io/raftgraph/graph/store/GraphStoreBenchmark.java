package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.EdgeDirection.IN;
import static io.raftgraph.graph.store.EdgeDirection.OUT;

import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.wire.WireWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Times one store on one thread with the edge mix of the payments benchmark. Arguments: a scratch
 * directory, the number of edges, and {@code payments}, {@code supernode} (one target vertex) or
 * {@code supernode-ties} (also all timestamps 0).
 */
public final class GraphStoreBenchmark {
  private static final int BATCH_SIZE = 1000;
  private static final Slice AMOUNT = Slice.of("amount");

  private final SplittableRandom random = new SplittableRandom(1);
  private final GraphStore store = new GraphStore();
  private final EdgeCursor cursor = new EdgeCursor();
  private final PropertyReader propertyReader = new PropertyReader();
  private final WireWriter response = new WireWriter();
  private final Path directory;
  private final int edgeCount;
  private final String shape;
  private long sequence;
  private long readEdgeCount;
  private long checksum;

  private record Sample(
      Slice source, Slice label, Slice target, Slice key, long timestampMs, Slice properties) {}

  private GraphStoreBenchmark(Path directory, int edgeCount, String shape) {
    this.directory = directory;
    this.edgeCount = edgeCount;
    this.shape = shape;
  }

  public static void main(String[] arguments) throws IOException {
    new GraphStoreBenchmark(Path.of(arguments[0]), Integer.parseInt(arguments[1]), arguments[2])
        .runPhases();
  }

  private void runPhases() throws IOException {
    for (int insertCount : new int[] {edgeCount / 5 * 4, edgeCount / 5}) {
      measureOperation("insert both halves", insertCount, -1, this::insertEdge);
      System.out.printf("delta: %d B per inserted edge%n", store.getDeltaBytes() / insertCount);
      measureReads();
      takeCheckpoint();
    }
    measureReads();
    System.out.println("checksum " + checksum);
  }

  private void measureReads() {
    measureOperation("newest 20 as protobuf", 500_000, 0, this::readNewestEdges);
    measureOperation("sum over newest 500", 200_000, 60, this::sumAmounts);
    measureOperation(
        "find absent in half",
        500_000,
        0,
        edge ->
            checksum +=
                cursor.find(store, edge.target, IN, edge.label, edge.source, edge.key) ? 1 : 0);
  }

  private void insertEdge(Sample edge) {
    // An edge without a key may exist already.
    if (edge.key.isEmpty()) {
      store.putEdge(
          edge.source,
          OUT,
          edge.label,
          edge.target,
          edge.key,
          edge.timestampMs,
          sequence,
          edge.properties);
      store.putEdge(
          edge.target,
          IN,
          edge.label,
          edge.source,
          edge.key,
          edge.timestampMs,
          sequence,
          edge.properties);
      return;
    }
    store.insertEdge(
        edge.source,
        OUT,
        edge.label,
        edge.target,
        edge.key,
        edge.timestampMs,
        sequence,
        edge.properties);
    store.insertEdge(
        edge.target,
        IN,
        edge.label,
        edge.source,
        edge.key,
        edge.timestampMs,
        sequence,
        edge.properties);
  }

  private void readNewestEdges(Sample edge) {
    cursor.open(store, edge.source, OUT, edge.label);
    response.clear();
    for (int count = 0; count < 20 && cursor.next(); count++, readEdgeCount++) {
      cursor.neighbor().writeField(response, Edge.TARGET_FIELD_NUMBER);
      cursor.key().writeField(response, Edge.KEY_FIELD_NUMBER);
      response.writeVarintField(Edge.TIMESTAMP_MS_FIELD_NUMBER, cursor.timestampMs());
      cursor.writeProperties(response, Edge.PROPERTIES_FIELD_NUMBER);
      response.writeVarintField(Edge.VERSION_FIELD_NUMBER, cursor.version());
    }
    checksum += response.size();
  }

  private void sumAmounts(Sample edge) {
    cursor.open(store, edge.source, OUT, edge.label);
    for (int count = 0; count < 500 && cursor.next(); count++, readEdgeCount++) {
      checksum += cursor.findProperty(AMOUNT, propertyReader) ? propertyReader.integerValue() : 0;
    }
  }

  /** Samples are generated in untimed batches. A {@code mixPercentile} of -1 draws the label. */
  private void measureOperation(
      String name, int count, int mixPercentile, Consumer<Sample> operation) {
    readEdgeCount = 0;
    long elapsedNs = 0;
    for (int done = 0; done < count; done += BATCH_SIZE) {
      List<Sample> batch =
          Stream.generate(() -> drawEdge(mixPercentile < 0 ? random.nextInt(100) : mixPercentile))
              .limit(BATCH_SIZE)
              .toList();
      long startNs = System.nanoTime();
      batch.forEach(operation);
      elapsedNs += System.nanoTime() - startNs;
    }
    System.out.printf(
        "%s: %d ns, %.1f edges read%n", name, elapsedNs / count, (double) readEdgeCount / count);
  }

  @SuppressWarnings("MustBeClosedChecker") // The snapshot owns the arena.
  private void takeCheckpoint() throws IOException {
    Path file = Files.createTempFile(directory, "snapshot", "");
    long startNs = System.nanoTime();
    try (FrozenGraph frozen = store.freeze();
        OutputStream output = Files.newOutputStream(file);
        FileChannel channel = FileChannel.open(file, StandardOpenOption.DELETE_ON_CLOSE)) {
      new SnapshotWriter(frozen, Map.of(), output).writeNext(Long.MAX_VALUE);
      long storedCount = store.getEdgeCount(OUT);
      System.out.printf(
          "merge: %d ns and %.1f B per edge%n",
          (System.nanoTime() - startNs) / storedCount, (double) channel.size() / storedCount);
      Arena arena = Arena.ofShared();
      Snapshot snapshot =
          Snapshot.open(
              channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena), arena::close);
      snapshot.prefault();
      store.install(frozen, snapshot);
      snapshot.release();
    }
  }

  private Sample drawEdge(int mixPercentile) {
    long delayMs = random.nextInt(20) == 0 ? random.nextInt(3_600_000) : 0;
    sequence++;
    long timestampMs = shape.endsWith("ties") ? 0 : 1_800_000_000_000L + 4 * sequence - delayMs;
    if (mixPercentile >= 85) {
      return new Sample(
          drawVertex("account", 50, 0.8),
          Slice.of("used"),
          drawVertex("device", 19, 0.8),
          new Slice(),
          timestampMs,
          new Slice());
    }
    PropertyMap.Builder map = PropertyMap.newBuilder();
    map.addPropertiesBuilder().setName("amount").setIntegerValue(random.nextInt(100_000));
    map.addPropertiesBuilder()
        .setName("channel")
        .setStringValue(random.nextBoolean() ? "pos" : "online");
    map.addPropertiesBuilder().setName("currency").setStringValue("EUR");
    Slice properties = StoreFixtures.encodeMessage(map.build());
    Slice key = Slice.of(HexFormat.of().toHexDigits(random.nextLong()));
    int merchantPercent = shape.startsWith("supernode") ? 0 : 1;
    return mixPercentile < 55
        ? new Sample(
            drawVertex("card", 30, 0.8),
            Slice.of("paid"),
            drawVertex("merchant", merchantPercent, 0.99),
            key,
            timestampMs,
            properties)
        : new Sample(
            drawVertex("account", 50, 0.8),
            Slice.of("transfer"),
            drawVertex("account", 50, 0.8),
            key,
            timestampMs,
            properties);
  }

  /** Inverts the continuous approximation of the Zipf distribution. */
  private Slice drawVertex(String label, int vertexPercent, double exponent) {
    double vertexCount = 1 + edgeCount / 15.0 * vertexPercent / 100;
    double power = 1 - exponent;
    long rank =
        (long) Math.pow(1 + random.nextDouble() * (Math.pow(vertexCount, power) - 1), 1 / power);
    String key = HexFormat.of().toHexDigits(rank * 0x9E3779B97F4A7C15L);
    return StoreFixtures.encodeMessage(StoreFixtures.createVertexId(label, key));
  }
}
