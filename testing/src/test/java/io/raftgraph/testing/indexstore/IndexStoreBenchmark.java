package io.raftgraph.testing.indexstore;

import static io.raftgraph.testing.indexstore.IndexPayments.SHARD_COUNT;

import com.google.protobuf.TextFormat;
import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.RiskCheck;
import io.raftgraph.bench.workload.Variant;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.graph.log.EntryWriter;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.LoadStatus;
import io.raftgraph.index.PartLoader;
import io.raftgraph.index.PartWriter;
import io.raftgraph.index.TraversalIndex;
import io.raftgraph.index.checkpoint.CheckpointLoader;
import io.raftgraph.index.checkpoint.PartCheckpoint;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.storage.file.ChecksummedFileWriter;
import io.raftgraph.storage.file.LocalFileSystem;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Measures the memory of a traversal index with the {@code production} workload, and the time of
 * applies and checks on one thread, and of checkpoints on all cores. The arguments are a scratch
 * directory, the scale, a seed, and optionally {@code paid} to index whole payments too, and the
 * number of each card's newest ones.
 */
public final class IndexStoreBenchmark {
  private static final String SCHEMA =
      """
      vertices {key: 'account' value {properties {key: 'risk' value: 'integer'}}}
      edges {key: 'transfer' value {properties {key: 'amount' value: 'integer'}}}
      edges {key: 'paid' value {properties {key: 'amount' value: 'integer'}
        properties {key: 'channel' value: 'string'} properties {key: 'currency' value: 'string'}}}
      traversal_index {
        vertices {key: 'account' value {names: 'risk'}}
        edges {key: 'transfer' value {directions: 'out' properties: 'amount'}}
        edges {key: 'used' value {directions: ['out', 'in']}}
      }
      """;
  private static final String PAID_SCHEMA =
      """
      traversal_index {
        vertices {key: 'card' value {}}
        edges {key: 'paid' value {
          directions: 'out' properties: ['amount', 'channel', 'currency'] whole_edges: true NEWEST}}
      }
      """;

  /** The payments of 3 ms at 60,000 a second; each shard gets one entry for them. */
  private static final int BATCH_PAYMENT_COUNT = 180;

  private static final int CATCH_UP_PAYMENT_COUNT = 100_000;
  private static final int BATCH_CHECK_COUNT = BATCH_PAYMENT_COUNT / 2;
  private static final int BATCHES_PER_MAINTENANCE = 32;
  private static final int ROUND_BATCH_COUNT = 1500;
  private static final int ROUND_COUNT = Integer.getInteger("rounds", 5);

  private interface CheckRunner {
    void runCheck(RiskCheck check, Slice cardId, Slice accountId);
  }

  private final Workload workload;
  private final IndexPayments payments;
  private final TraversalIndex index;
  private final PartWriter[] parts = new PartWriter[SHARD_COUNT];
  private final IndexCheck check;
  private final PlannedCheck plannedCheck;
  private int nextPayment;

  private IndexStoreBenchmark(DataSet dataSet, IndexLayout layout) {
    workload = new Workload(dataSet);
    payments = new IndexPayments(dataSet, layout);
    index = new TraversalIndex(layout, SHARD_COUNT, Long.MAX_VALUE);
    check = new IndexCheck(index.createReader());
    plannedCheck = new PlannedCheck(index, dataSet.getKeys());
    Arrays.setAll(parts, index::createPart);
    IntStream.range(0, SHARD_COUNT)
        .parallel()
        .forEach(
            shard -> {
              payments.loadShard(shard, new PartLoader(parts[shard]));
              parts[shard].publish(0, null);
            });
  }

  public static void main(String[] arguments) throws IOException {
    DataSet dataSet =
        new DataSet(
            Long.parseLong(arguments[2]), Double.parseDouble(arguments[1]), Variant.PRODUCTION);
    Schema.Builder schema = TextFormat.parse(SCHEMA, Schema.class).toBuilder();
    if (arguments.length > 3) {
      String newest = arguments.length > 4 ? "newest: " + arguments[4] : "";
      schema.mergeFrom(TextFormat.parse(PAID_SCHEMA.replace("NEWEST", newest), Schema.class));
    }
    IndexStoreBenchmark benchmark =
        new IndexStoreBenchmark(dataSet, new IndexLayout(schema.build()));
    benchmark.printMemory("loaded");
    for (int round = 0; round < ROUND_COUNT; round++) {
      benchmark.runRound();
    }
    for (int round = 0; round < ROUND_COUNT; round++) {
      benchmark.runCatchUp();
    }
    benchmark.printMemory("after " + benchmark.nextPayment + " payments");
    benchmark.reloadIndex(Path.of(arguments[0]));
  }

  private void printMemory(String phase) {
    for (PartWriter part : parts) {
      completeMaintenance(part);
    }
    long partBytes = Arrays.stream(parts).mapToLong(PartWriter::getMemoryBytes).sum();
    long halfCount = Arrays.stream(parts).mapToLong(PartWriter::getHalfCount).sum();
    System.out.printf(
        "%s: %d MB; %d vertices at %.1f B in the dictionary; %d halves at %.1f B with the rows%n",
        phase,
        index.getMemoryBytes() / 1_000_000,
        index.getVertexCount(),
        (double) (index.getMemoryBytes() - partBytes) / (double) index.getVertexCount(),
        halfCount,
        (double) partBytes / (double) halfCount);
  }

  private void runRound() {
    long changeCount = 0;
    long applyNs = 0;
    long checkNs = 0;
    long plannedNs = 0;
    plannedCheck.responseBytes = 0;
    check.graphNs = 0;
    check.edgeCount = 0;
    for (int batch = 0; batch < ROUND_BATCH_COUNT; batch++) {
      EntryWriter[] entries = createEntries(BATCH_PAYMENT_COUNT);
      long startNs = getCpuTimeNs();
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        if (entries[shard].changeCount() > 0) {
          changeCount += entries[shard].changeCount();
          parts[shard].applyEntry(entries[shard].array(), 0, entries[shard].size());
          parts[shard].publish(nextPayment, null);
        }
        if (batch % BATCHES_PER_MAINTENANCE == 0) {
          parts[shard].maintain(1000);
        }
      }
      applyNs += getCpuTimeNs() - startNs;
      // Each kind has its own checks, so that neither finds the other's in the processor's cache.
      checkNs += runChecks(nextPayment, check::runCheck);
      plannedNs += runChecks(nextPayment + BATCH_CHECK_COUNT, plannedCheck::runCheck);
      nextPayment += BATCH_PAYMENT_COUNT;
    }
    double checkCount = ROUND_BATCH_COUNT * BATCH_CHECK_COUNT;
    System.out.printf(
        "apply %.2f us per change; check %.2f us, of which %.2f us read %.0f edges; sum %d%n",
        (double) applyNs / 1e3 / (double) changeCount,
        (double) checkNs / 1e3 / checkCount,
        (double) check.graphNs / 1e3 / checkCount,
        (double) check.edgeCount / checkCount,
        check.resultSum);
    System.out.printf(
        "planned check %.2f us, with %.0f B of responses%n",
        (double) plannedNs / 1e3 / checkCount, (double) plannedCheck.responseBytes / checkCount);
  }

  /** Applies many changes of each shard in turn, without checks in between. */
  private void runCatchUp() {
    EntryWriter[] entries = createEntries(CATCH_UP_PAYMENT_COUNT);
    nextPayment += CATCH_UP_PAYMENT_COUNT;
    long startNs = getCpuTimeNs();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      parts[shard].applyEntry(entries[shard].array(), 0, entries[shard].size());
      parts[shard].publish(nextPayment, null);
    }
    long elapsedNs = getCpuTimeNs() - startNs;
    int changeCount = Arrays.stream(entries).mapToInt(EntryWriter::changeCount).sum();
    System.out.printf("catch-up %.2f us per change%n", (double) elapsedNs / 1e3 / changeCount);
  }

  private EntryWriter[] createEntries(int paymentCount) {
    EntryWriter[] entries = new EntryWriter[SHARD_COUNT];
    Arrays.setAll(entries, _ -> new EntryWriter().begin(0, nextPayment + 1L));
    for (int payment = nextPayment; payment < nextPayment + paymentCount; payment++) {
      payments.createChanges(
          workload.getWrite(payment),
          change -> entries[IndexPayments.getShard(change.getOwner())].appendChange(change));
    }
    return entries;
  }

  private long runChecks(int firstPayment, CheckRunner runner) {
    RiskCheck[] checks = new RiskCheck[BATCH_CHECK_COUNT];
    Slice[] cards = new Slice[BATCH_CHECK_COUNT];
    Slice[] accounts = new Slice[BATCH_CHECK_COUNT];
    Arrays.setAll(checks, offset -> workload.getRiskCheck(firstPayment + offset));
    Arrays.setAll(cards, offset -> payments.encodeVertex(VertexLabel.CARD, checks[offset].card()));
    Arrays.setAll(
        accounts, offset -> payments.encodeVertex(VertexLabel.ACCOUNT, checks[offset].account()));
    long startNs = getCpuTimeNs();
    for (int offset = 0; offset < BATCH_CHECK_COUNT; offset++) {
      runner.runCheck(checks[offset], cards[offset], accounts[offset]);
    }
    return getCpuTimeNs() - startNs;
  }

  /** Writes all parts, and loads them into an empty index, as a restart does. */
  private void reloadIndex(Path directory) throws IOException {
    LocalFileSystem files = new LocalFileSystem(directory);
    measureParts("write", shard -> writePart(files, shard));
    long fileBytes = 0;
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      fileBytes += Files.size(directory.resolve("part-" + shard));
    }
    System.out.printf("checkpoints: %d MB%n", fileBytes / 1_000_000);
    try (TraversalIndex loaded =
        new TraversalIndex(index.getLayout(), SHARD_COUNT, Long.MAX_VALUE)) {
      measureParts("load", shard -> loadPart(files, loaded.createPart(shard)));
      System.out.printf("loaded index: %d MB%n", loaded.getMemoryBytes() / 1_000_000);
    }
    files.list("").forEach(files::delete);
  }

  private void measureParts(String phase, IntConsumer processShard) {
    long startNs = System.nanoTime();
    long cpuTimeNs =
        IntStream.range(0, SHARD_COUNT)
            .parallel()
            .mapToLong(
                shard -> {
                  long shardStartNs = getCpuTimeNs();
                  processShard.accept(shard);
                  return getCpuTimeNs() - shardStartNs;
                })
            .sum();
    System.out.printf(
        "%s: %.1f s, %.1f CPU-seconds, %d ns per half%n",
        phase,
        (double) (System.nanoTime() - startNs) / 1e9,
        (double) cpuTimeNs / 1e9,
        cpuTimeNs / Arrays.stream(parts).mapToLong(PartWriter::getHalfCount).sum());
  }

  private void writePart(LocalFileSystem files, int shard) {
    try (PartCheckpoint checkpoint = new PartCheckpoint(index, shard);
        ChecksummedFileWriter output =
            new ChecksummedFileWriter(
                files, "part-" + shard, ChecksummedFileWriter.DEFAULT_CHUNK_SIZE)) {
      checkpoint.writeHeader(output, new byte[0]);
      boolean isComplete = false;
      while (!isComplete) {
        isComplete = checkpoint.writeBlock(output);
      }
      output.commit();
    }
  }

  private static void loadPart(LocalFileSystem files, PartWriter part) {
    try (CheckpointLoader loader = new CheckpointLoader(files, "part-" + part.getShard())) {
      if (loader.loadItems(part, Integer.MAX_VALUE) != LoadStatus.COMPLETE) {
        throw new IllegalStateException("the checkpoint was not loaded");
      }
    }
    part.publish(0, null);
  }

  private static void completeMaintenance(PartWriter part) {
    boolean hasMoreWork = true;
    while (hasMoreWork) {
      hasMoreWork = part.maintain(1000);
    }
  }

  private static long getCpuTimeNs() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
