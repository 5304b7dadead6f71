package io.raftgraph.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.SnapshotRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.Test;

/**
 * Runs unfenced tasks of one shard, whose records are interleaved, rejected and repeated. Each
 * change that passes the filter creates one element, so the graph is a list of sequences.
 */
class AtLeastOnceTest {
  private static final int LAST_SEQUENCE = 24;

  private Random random;
  private DocumentedReader reader;
  private Map<String, ?> storedOffset;
  private long historyId = 1;
  private int filterModulus = 2;
  private boolean startsAtSnapshot = true;

  @Test
  void readerHasAPrefixOfTheLogAfterEveryRecordAndTheWholeLogAtTheEnd() {
    for (int seed = 0; seed < 3000; seed++) {
      random = new Random(seed);
      reader = new DocumentedReader();
      storedOffset = null;
      startsAtSnapshot = seed % 4 != 0;
      filterModulus = 1 + random.nextInt(3);
      List<Task> tasks = new ArrayList<>();
      for (int step = random.nextInt(200); step > 0; step--) {
        if (tasks.isEmpty() || random.nextInt(15) == 0) {
          tasks.add(new Task(random.nextInt(LAST_SEQUENCE + 1)));
        }
        Task task = tasks.get(random.nextInt(tasks.size()));
        switch (random.nextInt(20)) {
          case 0 -> tasks.remove(task);
          case 1 -> task.rejectRecord();
          case 2 -> task.repeatRecords();
          case 3, 4 -> task.storeOffset();
          default -> task.sendRecord();
        }
        assertGraph("seed " + seed, reader.getSequence());
      }
      new Task(LAST_SEQUENCE).sendAll();
      assertGraph("seed " + seed, LAST_SEQUENCE);
    }
  }

  @Test
  void olderSnapshotReplacesTheStateAfterAnotherFilterOrHistory() {
    random = new Random(1);
    reader = new DocumentedReader();
    new Task(10).sendAll();

    filterModulus = 1;
    new Task(10).sendAll();
    assertGraph("a wider filter", LAST_SEQUENCE);

    historyId = 2;
    Task task = new Task(0);
    task.sendRecord();
    task.sendRecord();
    assertGraph("an empty cluster", 0);
  }

  private void assertGraph(String description, long sequence) {
    assertThat(reader.appliedValues)
        .as(description)
        .map(value -> (Long) value.get(value.containsKey("sequence") ? "sequence" : "version"))
        .isEqualTo(listElements(sequence));
  }

  private List<Long> listElements(long lastSequence) {
    return LongStream.rangeClosed(1, lastSequence)
        .filter(sequence -> sequence % filterModulus == 0)
        .boxed()
        .toList();
  }

  private final class Task {
    private final Queue<SourceRecord> unsentRecords = new ArrayDeque<>();
    private final List<SourceRecord> sentRecords = new ArrayList<>();
    private Map<String, ?> acknowledgedOffset;
    private boolean hasRejection;

    Task(long snapshotSequence) {
      ShardOffset offset = storedOffset == null ? null : ShardOffset.parseOffset(0, storedOffset);
      RecordSequencer sequencer =
          new RecordSequencer(
              "changes",
              ValueFormat.MAP,
              "modulus " + filterModulus,
              offset == null ? Map.of() : Map.of(0, offset));
      ResumeToken start;
      if (offset != null) {
        start = ResumeToken.decode(offset.token());
      } else if (startsAtSnapshot) {
        start = createRowToken(snapshotSequence, 0);
        sequencer.addValue(0, start.encode(), RecordValues.createMarker("snapshot_begin", 0));
      } else {
        start = createToken(0);
      }
      if (start.isInSnapshot()) {
        addRows(sequencer, start);
      }
      for (long sequence = start.sequence() + 1; sequence <= LAST_SEQUENCE; sequence++) {
        String token = createToken(sequence).encode();
        if (sequence % filterModulus == 0) {
          Change change = Change.newBuilder().setSequence(sequence).build();
          sequencer.addValue(0, token, RecordValues.convertChange(0, change));
        }
        sequencer.addPosition(0, token, sequence * 3000 + random.nextInt(3000));
      }
      unsentRecords.addAll(sequencer.removeRecords());
    }

    void sendRecord() {
      SourceRecord record = unsentRecords.poll();
      if (record != null) {
        sentRecords.add(record);
        reader.readValue((Map<?, ?>) record.value());
        acknowledgedOffset = hasRejection ? acknowledgedOffset : record.sourceOffset();
      }
    }

    void sendAll() {
      while (!unsentRecords.isEmpty()) {
        sendRecord();
      }
    }

    /** Connect still sends the later records, but stores none of their offsets. */
    void rejectRecord() {
      unsentRecords.poll();
      hasRejection = true;
    }

    void repeatRecords() {
      sentRecords
          .subList(random.nextInt(sentRecords.size() + 1), sentRecords.size())
          .forEach(record -> reader.readValue((Map<?, ?>) record.value()));
    }

    void storeOffset() {
      storedOffset = acknowledgedOffset == null ? storedOffset : acknowledgedOffset;
    }

    private void addRows(RecordSequencer sequencer, ResumeToken start) {
      List<Long> elements = listElements(start.sequence());
      for (int index = start.snapshotCursor().byteAt(0) - 1; index < elements.size(); index++) {
        SnapshotRow row = SnapshotRow.newBuilder().setVersion(elements.get(index)).build();
        String token = createRowToken(start.sequence(), index + 1).encode();
        sequencer.addValue(0, token, RecordValues.convertRow(0, row));
      }
      sequencer.addValue(
          0, createToken(start.sequence()).encode(), RecordValues.createMarker("snapshot_end", 0));
    }

    private ResumeToken createToken(long sequence) {
      return new ResumeToken(historyId, 0, sequence, 1, sequence);
    }

    private ResumeToken createRowToken(long sequence, int rowCount) {
      return createToken(sequence)
          .withSnapshotCursor(ByteString.copyFrom(new byte[] {(byte) (rowCount + 1)}));
    }
  }
}
