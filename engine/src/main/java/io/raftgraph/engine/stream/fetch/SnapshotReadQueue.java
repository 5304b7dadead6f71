package io.raftgraph.engine.stream.fetch;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The fetches of one loop that wait for snapshot rows, in the order of their arrival. Those of the
 * same {@link SnapshotScan} share one read, whatever their pins. A waiting or running scan holds
 * one reference to its view.
 */
final class SnapshotReadQueue implements SerialReader.Source {
  private final SequencedMap<SnapshotScan, SequencedSet<SnapshotFetch>> fetchesByScan =
      new LinkedHashMap<>();

  int getScanCount() {
    return fetchesByScan.size();
  }

  void addFetch(SnapshotFetch fetch) {
    SequencedSet<SnapshotFetch> fetches = fetchesByScan.get(fetch.getScan());
    if (fetches == null) {
      fetches = new LinkedHashSet<>();
      fetch.getScan().view().retain();
      fetchesByScan.put(fetch.getScan(), fetches);
    }
    fetches.add(fetch);
    if (fetch.isUrgent()) {
      fetchesByScan.putFirst(fetch.getScan(), fetches);
    }
  }

  /** Ignores a fetch whose read has started. */
  void removeFetch(SnapshotFetch fetch) {
    SequencedSet<SnapshotFetch> fetches = fetchesByScan.get(fetch.getScan());
    if (fetches != null && fetches.remove(fetch) && fetches.isEmpty()) {
      fetchesByScan.remove(fetch.getScan());
      fetch.getScan().view().release();
    }
  }

  @Override
  public boolean isEmpty() {
    return fetchesByScan.isEmpty();
  }

  @Override
  public SerialReader.Read takeRead(int maxBytes) {
    Map.Entry<SnapshotScan, SequencedSet<SnapshotFetch>> entry = fetchesByScan.pollFirstEntry();
    return new RowRead(entry.getKey(), entry.getValue(), maxBytes);
  }

  private static final class RowRead implements SerialReader.Read {
    private final SnapshotScan scan;
    private final SequencedSet<SnapshotFetch> fetches;
    private final int maxBytes;
    private SnapshotScan.@Nullable Result result;

    RowRead(SnapshotScan scan, SequencedSet<SnapshotFetch> fetches, int maxBytes) {
      this.scan = scan;
      this.fetches = fetches;
      this.maxBytes = maxBytes;
    }

    @Override
    public int readBytes() {
      result = scan.readRows(maxBytes);
      return result.scannedBytes();
    }

    @Override
    public List<Runnable> finishRead(@Nullable Exception failure) {
      scan.view().release();
      return fetches.stream()
          .<Runnable>map(
              fetch ->
                  failure == null
                      ? () -> fetch.sendRows(requireNonNull(result))
                      : () -> fetch.failRead(failure))
          .toList();
    }
  }
}
