package io.raftgraph.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.storage.simulation.SimulatedCrashError;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SegmentLogTest {
  private final SimulatedFileSystem disk = new SimulatedFileSystem();
  private final SegmentLog.Environment environment =
      new SegmentLog.Environment(disk, 1000, Runnable::run, failure -> {});
  private final SegmentLog source = new SegmentLog(environment, "source");
  private final SegmentLog replica = new SegmentLog(environment, "replica");

  @Test
  void findsPositionsByIndexTimeAndOffsetInFilesAndInTheBuffer() {
    appendThrough(source, 203);
    for (int index = 1; index <= 203; index++) {
      long timeMs = index * 10L + 5;
      LogPosition position = source.findPosition(candidate -> candidate.timeMs() <= timeMs);
      assertThat(position.index()).isEqualTo(index);
      assertThat(source.findPosition(candidate -> candidate.offset() <= position.offset()))
          .isEqualTo(position);
      assertThat(source.readEntries(index, 1))
          .extracting(LogEntry::index)
          .containsExactly((long) index);
    }
    assertThat(source.readEntries(204, 100)).isEmpty();
  }

  @Test
  void appendedEntriesAreSyncedBeforeOneMebibyteAccumulates() {
    List<RuntimeException> failures = new ArrayList<>();
    SegmentLog log =
        new SegmentLog(
            new SegmentLog.Environment(disk, 16 << 20, Runnable::run, failures::add), "live");
    appendThrough(log, 1);
    log.sync();
    disk.failNextSync();
    while (log.getEnd().offset() < 800 << 10) {
      log.append(new LogEntry(log.getLastIndex() + 1, 1, (byte) 0, new byte[1000]), 0);
    }
    assertThat(failures).hasSize(1);
  }

  @Test
  void truncationKeepsTheFirstRetainedIndex() {
    appendThrough(source, 200);
    for (int index = 1; index <= 200; index++) {
      source.truncatePrefix(index);
      assertThat(source.getFirstIndex()).isBetween(index - 30L, (long) index);
    }
    assertThat(source.readEntries(source.getFirstIndex() - 1, 100)).isEmpty();
  }

  @Test
  void crashInATrimKeepsTheRetainedEntriesAndIsNoDamage() {
    boolean hasCrashed = true;
    for (int mutationCount = 0; hasCrashed; mutationCount++) {
      String directory = "trimmed-" + mutationCount;
      SegmentLog log = new SegmentLog(environment, directory);
      appendThrough(log, 10);
      log.sealActiveSegment();
      log.sync();
      disk.scheduleCrash(mutationCount);
      try {
        log.trimPrefix(6, true);
        hasCrashed = false;
      } catch (SimulatedCrashError e) {
        // The recovery below checks what remains.
      }
      disk.crashProcess();

      SegmentRecovery recovery = new SegmentRecovery(disk, directory, 5, 1);
      assertThat(recovery.hasLostHistory()).isFalse();
      assertThat(recovery.getDamagedPaths(true)).isEmpty();
      SegmentLog recovered = recovery.open(environment, false);
      recovered.trimPrefix(6, true);
      assertThat(recovered.getFirstIndex()).isEqualTo(6);
      assertThat(recovered.readEntries(6, 1000)).hasSize(5);
      assertThat(disk.list(directory)).hasSize(2);
    }
  }

  @Test
  void crashInATrimWithoutOverlapLeavesConsecutiveSegmentsAndTheRetainedEntries() {
    boolean hasCrashed = true;
    for (int mutationCount = 0; hasCrashed; mutationCount++) {
      String directory = "trimmed-" + mutationCount;
      SegmentLog log = new SegmentLog(environment, directory);
      appendThrough(log, 10);
      log.sealActiveSegment();
      log.sync();
      disk.scheduleCrash(mutationCount);
      try {
        log.trimPrefix(6, false);
        hasCrashed = false;
      } catch (SimulatedCrashError e) {
        // The recovery below checks what remains.
      }
      disk.crashProcess();

      assertThat(disk.list(directory).stream().filter(name -> name.endsWith(Segment.SUFFIX)))
          .hasSizeLessThanOrEqualTo(2);
      SegmentRecovery recovery = new SegmentRecovery(disk, directory, 10, 1);
      assertThat(recovery.hasLostHistory()).isFalse();
      assertThat(recovery.getDamagedPaths(true)).isEmpty();
      SegmentLog recovered = recovery.open(environment, false);
      if (recovered.getFirstIndex() > 6) {
        assertThat(recovered.restoreQuarantinedSegment()).isTrue();
      }
      recovered.trimPrefix(6, false);
      assertThat(recovered.getFirstIndex()).isEqualTo(6);
      assertThat(recovered.readEntries(6, 1000)).hasSize(5);
      assertThat(disk.list(directory)).hasSize(2);
    }
  }

  @Test
  void cutsAfterAResetMatchThoseOfTheSource() {
    appendThrough(source, 200);
    replica.reset(source.findPosition(position -> position.index() <= 77));
    appendThrough(replica, 200);
    source.sync();
    replica.sync();
    Map<String, byte[]> files = disk.captureImage().files();
    assertThat(disk.list("replica").stream().skip(1))
        .isNotEmpty()
        .allSatisfy(
            name ->
                assertThat(files.get("replica/" + name)).isEqualTo(files.get("source/" + name)));
  }

  @Test
  void historyFromBeforeAResetIsRestoredOnceTheGapIsFilled() {
    appendThrough(source, 200);
    appendThrough(replica, 100);
    replica.sync();
    LogPosition activeStart = replica.getSegmentRanges().getLast().start();
    replica.reset(source.findPosition(position -> position.index() <= 150));
    assertThat(replica.restoreQuarantinedSegment()).isFalse();

    copyRange(activeStart.index(), 150);
    while (replica.getFirstIndex() > 1) {
      assertThat(replica.restoreQuarantinedSegment()).isTrue();
    }
    assertThat(replica.readRecords(1, 10, 1000)).isEqualTo(source.readRecords(1, 10, 1000));
  }

  @Test
  void historyIsRestoredUpToAStartInsideASegmentWithAnotherOffset() {
    appendThrough(source, 100);
    appendThrough(replica, 100);
    replica.sync();
    LogPosition start = source.findPosition(position -> position.index() <= 77);
    replica.reset(new LogPosition(start.index(), start.term(), start.timeMs(), 0));
    appendThrough(replica, 100);
    while (replica.getFirstIndex() > 1) {
      assertThat(replica.restoreQuarantinedSegment()).isTrue();
    }

    for (int index = 1; index <= 100; index++) {
      assertThat(replica.readRecords(index, index, 1000))
          .isEqualTo(source.readRecords(index, index, 1000));
    }
  }

  @Test
  void copiedChunksBetweenSingleEntriesAreReadableOnAFullDiskAndGiveTheFilesOfTheSource() {
    appendThrough(source, 400);
    source.sync();
    disk.setCapacityBytes(disk.getUsedBytes() + 2500);
    Random random = new Random(1);
    while (replica.getLastIndex() < 400) {
      long next = replica.getLastIndex() + 1;
      replica.appendRecords(
          EncodedRecords.encode(
              LongStream.rangeClosed(next, Math.min(400, next + random.nextInt(40)))
                  .mapToObj(
                      index ->
                          new SegmentRecord(source.readEntries(index, 1).getFirst(), index * 10))
                  .toList()));
      appendThrough(replica, Math.min(400, replica.getLastIndex() + random.nextInt(3)));
    }

    assertThat(replica.getUnwrittenBytes()).isBetween(20_000L, replica.getEnd().offset() - 1000);
    for (long index = 1; index <= 400; index++) {
      long maxIndex = index;
      Predicate<LogPosition> isAtOrBefore = position -> position.index() <= maxIndex;
      assertThat(replica.findPosition(isAtOrBefore)).isEqualTo(source.findPosition(isAtOrBefore));
      assertThat(replica.readRecords(index, index, 1000))
          .isEqualTo(source.readRecords(index, index, 1000));
    }
    disk.setCapacityBytes(SimulatedFileSystem.DEFAULT_CAPACITY_BYTES);
    replica.sync();
    Map<String, byte[]> files = disk.captureImage().files();
    assertThat(disk.list("replica"))
        .isEqualTo(disk.list("source"))
        .allSatisfy(
            name ->
                assertThat(files.get("replica/" + name)).isEqualTo(files.get("source/" + name)));
  }

  @Test
  void rangesCoverEachEntryAfterAnIndexOnce() {
    SegmentLog log =
        new SegmentLog(
            new SegmentLog.Environment(disk, 200_000, Runnable::run, failure -> {}), "large");
    appendThrough(log, 10_000);
    log.sync();

    List<SegmentRange> ranges = log.splitAfter(77, 50_000);

    assertThat(ranges).hasSizeGreaterThan(10);
    long nextIndex = 78;
    for (SegmentRange range : ranges) {
      for (EncodedRecords.Cursor cursor = log.readRange(range, new byte[1 << 20]).openCursor(0);
          cursor.nextRecord(); ) {
        assertThat(cursor.getIndex()).isEqualTo(nextIndex++);
      }
    }
    assertThat(nextIndex).isEqualTo(10_001);
  }

  @Test
  void backfilledSegmentsSurviveRecovery() {
    appendThrough(source, 100);
    replica.reset(new LogPosition(77, 1, 0, 0));
    assertThat(copyRange(10, 50)).isFalse();
    assertThat(copyRange(50, 77)).isTrue();
    assertThat(copyRange(0, 50)).isTrue();
    disk.losePower(new Random(1));

    SegmentLog recovered = new SegmentRecovery(disk, "replica", 77, 1).open(environment, false);
    assertThat(recovered.getLastIndex()).isEqualTo(77);
    assertThat(recovered.readEntries(1, 100_000)).hasSize(50);
  }

  @Test
  void everyFlippedBitIsFoundAndACopyReplacesTheSegment() {
    appendThrough(source, 60);
    appendThrough(replica, 60);
    SegmentRange range = replica.getSegmentRanges().get(1);
    for (int bit = 0; bit < (range.getSizeBytes() + LogPosition.ENCODED_SIZE) * 8; bit += 3) {
      disk.flipBit("replica/" + disk.list("replica").get(1), bit);
      replica.verifySegment(range.start());
      assertThat(replica.getCorruptRanges()).containsExactly(range);
      assertThat(copyRange(range.start().index(), range.end().index())).isTrue();
      replica.verifySegment(range.start());
      assertThat(replica.getCorruptRanges()).isEmpty();
    }
  }

  @Test
  void sealingReplacesAnEmptySegmentWithADamagedHeader() {
    appendThrough(replica, 3);
    replica.sealActiveSegment();
    List<SegmentRange> ranges = replica.getSegmentRanges();
    disk.flipBit(replica.getPath(ranges.getLast()), 0);
    replica.verifySegment(ranges.getLast().start());
    assertThat(replica.getCorruptRanges()).containsExactly(ranges.getLast());

    replica.sealActiveSegment();

    assertThat(replica.getSegmentRanges()).isEqualTo(ranges);
    appendThrough(replica, 4);
    replica.sealActiveSegment();
    replica.verifySegment(ranges.getLast().start());
    assertThat(replica.getCorruptRanges()).isEmpty();
    assertThat(replica.readEntries(4, 1000)).hasSize(1);
  }

  @Test
  void concurrentReaderSeesEveryEntryOnce() throws Exception {
    try (ExecutorService executor = Executors.newFixedThreadPool(3)) {
      SegmentLog log =
          new SegmentLog(
              new SegmentLog.Environment(disk, 100_000, executor, failure -> {}), "concurrent");
      Future<?> reader =
          executor.submit(
              () -> {
                for (long next = 1; next <= 20_000; ) {
                  long lastIndex = log.getLastIndex();
                  List<LogEntry> entries = log.readEntries(next, 5000);
                  assertThat(entries.isEmpty() && next <= lastIndex).isFalse();
                  for (LogEntry entry : entries) {
                    assertThat(entry.index()).isEqualTo(next++);
                  }
                }
              });
      appendThrough(log, 20_000);
      reader.get();
    }
  }

  @Test
  void unreadableQuarantinedSegmentIsNotRestored() {
    appendThrough(replica, 100);
    replica.sync();
    disk.markUnreadable(replica.getPath(replica.getSegmentRanges().getLast()), 0);
    replica.reset(replica.getEnd());

    assertThat(replica.restoreQuarantinedSegment()).isFalse();
  }

  private boolean copyRange(long afterIndex, long lastIndex) {
    try (SegmentCopy copy =
        replica.createCopy(source.findPosition(position -> position.index() <= afterIndex))) {
      for (long next = afterIndex + 1;
          next <= lastIndex;
          next = copy.getRange().end().index() + 1) {
        copy.append(
            EncodedRecords.verify(
                "source", ByteBuffer.wrap(source.readRecords(next, lastIndex, 300)), next));
      }
      return replica.adopt(copy);
    }
  }

  private static void appendThrough(SegmentLog log, long lastIndex) {
    for (long index = log.getLastIndex() + 1; index <= lastIndex; index++) {
      log.append(new LogEntry(index, 1, (byte) 0, new byte[(int) (index % 70)]), index * 10);
    }
  }
}
