package io.raftgraph.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each publication carries the content that it must have. Freed memory is zeroed and reused at
 * once, so a reader that reaches it finds a difference.
 */
final class ConcurrentReadTest {
  private static final int SHARD_COUNT = 3;
  private static final int READER_COUNT = 2;
  private static final int ENTRY_COUNT = Integer.getInteger("entryCount", 4000);

  private record Expected(List<Element> elements) {}

  private final TraversalIndex index =
      new TraversalIndex(TestLayouts.MIXED, SHARD_COUNT, Long.MAX_VALUE);
  private final CountDownLatch activeWriters = new CountDownLatch(SHARD_COUNT);

  /** With few elements, ids are released and reused all the time. */
  @ParameterizedTest
  @ValueSource(ints = {20, 400})
  void readersSeeExactlyOnePublishedState(int maxElementCount)
      throws InterruptedException, ExecutionException {
    List<VertexId> vertices = ShardModel.createVertices(new SplittableRandom(maxElementCount), 40);
    List<Future<?>> tasks = new ArrayList<>();
    try (index;
        ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        ShardModel model = new ShardModel(shard, vertices, shard, SHARD_COUNT);
        PartWriter part = index.createPart(shard);
        tasks.add(threads.submit(() -> runWriter(part, model, maxElementCount)));
      }
      for (int reader = 0; reader < READER_COUNT; reader++) {
        tasks.add(threads.submit(this::runReader));
      }
      for (Future<?> task : tasks) {
        task.get();
      }
      for (PartWriter part : index.writers) {
        part.drop();
        IndexContent.completeMaintenance(part);
      }
      assertThat(index.getVertexCount()).isZero();
    }
  }

  private void runWriter(PartWriter firstPart, ShardModel model, int maxElementCount) {
    PartWriter part = firstPart;
    List<PartWriter> droppedParts = new ArrayList<>();
    try {
      for (int entry = 1; entry <= ENTRY_COUNT; entry++) {
        model.deletePercentage = model.elements.size() > maxElementCount ? 70 : 20;
        part.applyEntry(model.createEntry(1 + entry % 7));
        Expected expected =
            new Expected(IndexContent.selectExpected(index.getLayout(), model.elements));
        part.publish(entry, expected);
        part.maintain(100);
        if (entry % 200 == 0) {
          SimulatedFileSystem files = new SimulatedFileSystem();
          CheckpointFiles.writePart(index, part.getShard(), files, () -> {});
          part.drop();
          droppedParts.add(part);
          part = index.createPart(part.getShard());
          CheckpointFiles.loadPart(part, files, expected);
        }
        droppedParts.forEach(dropped -> dropped.maintain(1000));
        droppedParts.removeIf(PartWriter::isReleased);
      }
    } finally {
      activeWriters.countDown();
    }
  }

  private void runReader() {
    try (IndexReader reader = index.createReader()) {
      do {
        reader.begin();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
          if (reader.hasPart(shard)) {
            checkPart(reader, shard);
          }
        }
        reader.end();
      } while (activeWriters.getCount() > 0);
    }
  }

  private static void checkPart(IndexReader reader, int shard) {
    List<Element> expected = ((Expected) reader.getAttachment(shard)).elements();
    assertThat(IndexContent.readPart(reader, shard)).isEqualTo(expected);
    int[] neighbors = new int[expected.size()];
    for (int position = 0; position < neighbors.length; position++) {
      VertexId neighbor = expected.get(position).identity().neighbor();
      neighbors[position] = reader.findVertex(Element.encodeId(neighbor));
      assertThat(reader.getKey(neighbors[position]).toUtf8String()).isEqualTo(neighbor.getKey());
    }
    reader.prefetchKeys(neighbors, 0, neighbors.length);
    for (IndexedLabel label : reader.getLayout().getEdgeLabels()) {
      reader.prefetchLists(neighbors, 0, neighbors.length, label, EdgeDirection.OUT);
    }
  }
}
