package io.raftgraph.engine.stream.fetch;

import io.raftgraph.engine.stream.StreamErrors;
import io.raftgraph.graph.log.EntryReader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireWriter;

/** Advances a stream position over blocks of entries, and copies out the matching changes. */
public final class LogScanner {
  /** Bounds the loop time of a fetch whose filter matches little. */
  private static final int MAX_SCANNED_BYTES = 128 << 10;

  private final EntryReader entry = new EntryReader();
  private final Slice payload = new Slice();
  private final ResumeToken start;
  private final FetchOptions options;
  private long index;
  private long term;
  private long sequence;
  private long nextIndex;
  private int scannedBytes;
  private long passedBytes;
  private boolean isFull;

  public LogScanner(FetchRequest request) {
    this.start = request.position();
    this.options = request.options();
    this.index = start.index();
    this.term = start.term();
    this.sequence = start.sequence();
    this.nextIndex = request.nextIndex();
  }

  public ResumeToken getPosition() {
    return new ResumeToken(start.historyId(), start.shard(), index, term, sequence);
  }

  long getSequence() {
    return sequence;
  }

  public long getNextIndex() {
    return nextIndex;
  }

  /** Returns the size of the changes that the position has passed, matching or not. */
  long getPassedBytes() {
    return passedBytes;
  }

  /** Returns whether a limit of the fetch was reached. */
  public boolean isFull() {
    return isFull;
  }

  /** Skips entries of which the caller knows that they hold no change after the position. */
  void skipTo(long laterIndex) {
    nextIndex = Math.max(nextIndex, laterIndex);
  }

  /**
   * Appends the changes of {@code block} to {@code output} as fields of a {@code StreamBatch}.
   *
   * @throws RaftGraphException if the start position does not belong to this log
   */
  void scanBlock(EntryBlock block, WireWriter output) {
    while (!isFull && block.contains(nextIndex)) {
      long entryTerm = block.getTerm(nextIndex);
      checkHistory(nextIndex != index || term == 0 || term == entryTerm);
      index = nextIndex;
      term = entryTerm;
      if (block.getPayload(index, payload).isEmpty() || scanEntry(output)) {
        nextIndex++;
      }
      scannedBytes += payload.length();
      isFull = nextIndex == index || scannedBytes >= MAX_SCANNED_BYTES;
    }
  }

  /** Returns whether the entry was scanned to its end. */
  private boolean scanEntry(WireWriter output) {
    entry.wrap(payload.array(), payload.offset(), payload.length());
    checkHistory(entry.firstSequence() <= sequence + 1);
    while (sequence + 1 < entry.nextSequence()) {
      if (output.size() >= options.maxBytes() || sequence >= options.endSequence()) {
        return false;
      }
      if (!entry.nextChange()) {
        throw new MalformedDataException(
            "entry " + index + " has fewer changes than its header states");
      }
      if (entry.sequence() > sequence) {
        sequence++;
        passedBytes += entry.body().length();
        if (options.filter().matches(entry)) {
          entry.body().writeField(output, StreamBatch.CHANGES_FIELD_NUMBER);
        }
      }
    }
    return true;
  }

  private void checkHistory(boolean isConsistent) {
    if (!isConsistent) {
      throw new RaftGraphException(StreamErrors.createDivergedError(start.shard()));
    }
  }
}
