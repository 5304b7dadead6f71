package io.raftgraph.bulk.archive;

import static java.util.Objects.requireNonNull;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.archive.store.ObjectStore;
import io.raftgraph.engine.archive.proto.ArchivedSnapshot;
import io.raftgraph.engine.archive.proto.Chain;
import io.raftgraph.engine.archive.proto.Increment;
import io.raftgraph.protocol.v1.LogPoint;
import io.raftgraph.storage.file.ChunkTable;
import io.raftgraph.storage.file.CorruptFileException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Reads and verifies the objects of one chain. Damage is thrown as {@link BulkException}. */
public record ChainReader(ObjectStore store, Chain chain) {
  private static final int MAX_SKIPPED_COUNT = 16;
  private static final int MAX_CONCURRENT_READS = 8;
  private static final int RANGE_BYTES = 1 << 20;

  /** Receives consecutive parts of a file. */
  @FunctionalInterface
  public interface PartHandler {
    void onPart(long offset, byte[] content, boolean isLast);
  }

  /** Returns the latest time whose state {@code increment} may hold or is known to hold. */
  public static long getTimeMs(Increment increment) {
    return Math.max(increment.getCompleteTimeMs(), increment.getLatestTimeMs());
  }

  public static List<LogPoint> listEnds(Increment increment) {
    return increment.getRangesList().stream().map(Increment.Range::getEnd).toList();
  }

  public Optional<Increment> findIncrement(long number) {
    String key = ArchiveFormat.getIncrementKey(chain, number);
    byte[] content = store.readObject(key);
    if (content == null) {
      return Optional.empty();
    }
    Increment increment = ArchiveFormat.decodeObject(getPath(key), content, Increment.parser());
    if (increment.getChainId() != chain.getId() || increment.getNumber() != number) {
      throw ArchiveFormat.createDamageError(getPath(key), "belongs to another archive or position");
    }
    return Optional.of(increment);
  }

  public Increment readIncrement(long number) {
    return findIncrement(number)
        .orElseThrow(() -> createMissingError(ArchiveFormat.getIncrementKey(chain, number)));
  }

  public Increment readLastIncrement() {
    return readIncrement(findLastNumber());
  }

  /** Returns the number of the last increment that exists or that the manifest names. */
  public long findLastNumber() {
    return Math.max(chain.getMinLastIncrement(), findLastPresentNumber());
  }

  /** Returns the number of the last increment that exists, or -1. */
  public long findLastPresentNumber() {
    List<Long> directories =
        ArchiveFormat.parseNumbers(store.listNames(ArchiveFormat.getLogDirectory(chain)));
    // A crash may have left the last directory empty.
    for (long first : directories.reversed()) {
      List<Long> numbers =
          ArchiveFormat.parseNumbers(
              store.listNames(ArchiveFormat.getIncrementDirectory(chain, first)));
      if (!numbers.isEmpty()) {
        return numbers.getLast();
      }
    }
    return -1;
  }

  /**
   * Returns this chain without the oldest objects that the store lacks. A manifest still names them
   * if it was read or copied before a pruning.
   */
  public ChainReader omitPrunedObjects() {
    long firstNumber =
        ArchiveFormat.parseNumbers(store.listNames(ArchiveFormat.getLogDirectory(chain))).stream()
            .map(first -> ArchiveFormat.getIncrementDirectory(chain, first))
            .flatMap(directory -> ArchiveFormat.parseNumbers(store.listNames(directory)).stream())
            .filter(number -> number >= chain.getFirstIncrement())
            .findFirst()
            .orElse(chain.getFirstIncrement());
    Optional<Increment> first =
        firstNumber == chain.getFirstIncrement() ? Optional.empty() : findIncrement(firstNumber);
    Set<String> names = Set.copyOf(store.listNames(ArchiveFormat.getSnapshotDirectory(chain)));
    Predicate<ArchivedSnapshot> isUsable =
        snapshot ->
            names.contains(ArchiveFormat.getSnapshotName(snapshot))
                && first.stream()
                    .allMatch(
                        increment ->
                            increment.getRanges(snapshot.getShard()).getEnd().getIndex()
                                <= snapshot.getPosition().getIndex());
    Chain.Builder present = chain.toBuilder().setFirstIncrement(firstNumber).clearSnapshots();
    for (ArchivedSnapshot snapshot : chain.getSnapshotsList()) {
      // Without a shard's last snapshot, the archive is incomplete, and a restore names that file.
      if (isUsable.test(snapshot)
          || snapshot.equals(listSnapshots(snapshot.getShard(), Long.MAX_VALUE).getLast())) {
        present.addSnapshots(snapshot);
      }
    }
    return new ChainReader(store, present.build());
  }

  /**
   * Returns the last increment through {@code lastNumber} that satisfies {@code condition}, which
   * must hold for a prefix of the chain. It skips damaged ones, which the caller may not need.
   */
  public Optional<Increment> searchLast(long lastNumber, Predicate<Increment> condition) {
    Optional<Increment> result = Optional.empty();
    for (long low = chain.getFirstIncrement(), high = lastNumber; low <= high; ) {
      long middle = (low + high) >>> 1;
      Optional<Increment> match = findIntactIncrement(middle, high).filter(condition);
      if (match.isPresent()) {
        result = match;
        low = match.get().getNumber() + 1;
      } else {
        high = middle - 1;
      }
    }
    return result;
  }

  /** Returns the first intact increment in a range, or throws if there are many damaged ones. */
  private Optional<Increment> findIntactIncrement(long firstNumber, long lastNumber) {
    for (long number = firstNumber; number <= lastNumber; number++) {
      try {
        return Optional.of(readIncrement(number));
      } catch (BulkException e) {
        if (number - firstNumber == MAX_SKIPPED_COUNT) {
          throw e;
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the last increment whose cut is nowhere after {@code getIndex} of its shard. */
  public Increment findStart(long lastNumber, IntToLongFunction getIndex) {
    return searchLast(
            lastNumber,
            increment ->
                IntStream.range(0, increment.getRangesCount())
                    .allMatch(
                        shard ->
                            increment.getRanges(shard).getEnd().getIndex()
                                <= getIndex.applyAsLong(shard)))
        .orElseThrow(
            () ->
                ArchiveFormat.createDamageError(
                    getPath(ArchiveFormat.getLogDirectory(chain)), "starts after a snapshot"));
  }

  /** Returns the snapshots of {@code shard} through {@code maxIndex}, oldest first. */
  public List<ArchivedSnapshot> listSnapshots(int shard, long maxIndex) {
    return chain.getSnapshotsList().stream()
        .filter(
            snapshot ->
                snapshot.getShard() == shard && snapshot.getPosition().getIndex() <= maxIndex)
        .toList();
  }

  /**
   * Returns whether the cut of {@code increment} is consistent, and follows a snapshot of each
   * group.
   */
  public boolean isRestorable(Increment increment) {
    return increment.getCompleteTimeMs() > 0
        && chain.getSnapshotsList().stream()
                .filter(
                    snapshot ->
                        snapshot.getPosition().getIndex()
                            <= increment.getRanges(snapshot.getShard()).getEnd().getIndex())
                .map(ArchivedSnapshot::getShard)
                .distinct()
                .count()
            == increment.getRangesCount();
  }

  /** Returns the first restorable increment; {@code last} must be one. */
  public Increment findFirstRestorable(Increment last) {
    return readIncrement(
        searchLast(last.getNumber(), increment -> !isRestorable(increment))
            .map(increment -> increment.getNumber() + 1)
            .orElse(chain.getFirstIncrement()));
  }

  /** Passes the file of {@code snapshot} to {@code handler}, each part after its verification. */
  public void readSnapshot(ArchivedSnapshot snapshot, PartHandler handler) {
    String key = ArchiveFormat.getSnapshotKey(chain, snapshot);
    long contentLength = snapshot.getContentLength();
    try {
      byte[] trailer =
          readExactRange(key, contentLength, (int) (snapshot.getFileLength() - contentLength));
      ChunkTable table = ChunkTable.decode(key, trailer);
      if (table.getHash() != snapshot.getHash()) {
        throw ArchiveFormat.createDamageError(
            getPath(key), "is not the file that the manifest names");
      }
      int chunksPerRange = Math.max(1, RANGE_BYTES / table.getChunkSize());
      for (int first = 0; first < table.getChunkCount(); first += chunksPerRange) {
        int end = Math.min(first + chunksPerRange, table.getChunkCount());
        long offset = table.getChunkOffset(first);
        byte[] content =
            readExactRange(
                key, offset, (int) (Math.min(table.getChunkOffset(end), contentLength) - offset));
        for (int chunk = first; chunk < end; chunk++) {
          int start = (int) (table.getChunkOffset(chunk) - offset);
          table.verifyChunk(
              key, chunk, ByteBuffer.wrap(content, start, table.getChunkLength(chunk)));
        }
        handler.onPart(offset, content, false);
      }
      handler.onPart(contentLength, trailer, true);
    } catch (CorruptFileException e) {
      throw ArchiveFormat.createDamageError(getPath(key), "does not match its checksums");
    }
  }

  /** Reads and checks every object, except those that a running writer prunes meanwhile. */
  public void verifyObjects(TaskRunner tasks) {
    AtomicReference<Chain> listed = new AtomicReference<>(chain);
    tasks.runForEach(
        chain.getSnapshotsList(),
        MAX_CONCURRENT_READS,
        snapshot ->
            verifyIfListed(
                listed,
                current -> current.getSnapshotsList().contains(snapshot),
                () -> readSnapshot(snapshot, (_, _, _) -> {})));
    tasks.runForEach(
        LongStream.rangeClosed(chain.getFirstIncrement(), findLastNumber()).boxed().toList(),
        MAX_CONCURRENT_READS,
        number ->
            verifyIfListed(
                listed,
                current -> current.getId() != 0 && number >= current.getFirstIncrement(),
                () -> readIncrement(number)));
  }

  /**
   * {@code listed} has the chain as of the last manifest that was read, or the default instance.
   */
  private void verifyIfListed(
      AtomicReference<Chain> listed, Predicate<Chain> isListed, Runnable read) {
    try {
      if (isListed.test(requireNonNull(listed.get()))) {
        read.run();
      }
    } catch (BulkException | UncheckedIOException e) {
      Chain current =
          Archive.open(store).manifest().getChainsList().stream()
              .filter(other -> other.getId() == chain.getId())
              .findAny()
              .orElse(Chain.getDefaultInstance());
      listed.set(current);
      if (isListed.test(current)) {
        throw e;
      }
    }
  }

  private byte[] readExactRange(String key, long offset, int length) {
    byte[] content = store.readRange(key, offset, length);
    if (content == null) {
      throw createMissingError(key);
    }
    if (content.length != length) {
      throw ArchiveFormat.createDamageError(getPath(key), "is truncated");
    }
    return content;
  }

  private BulkException createMissingError(String key) {
    return new BulkException("the archive is incomplete: " + getPath(key) + " is missing");
  }

  private String getPath(String key) {
    return store.getLocation() + "/" + key;
  }
}
