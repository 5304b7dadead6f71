package io.raftgraph.graph.state;

import static java.util.Objects.requireNonNull;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The terms in which a shard logged its untrimmed mirrors, for one term of leadership.
 *
 * <p>After an operator's override, a version can name different changes in different histories. A
 * term has one leader, so together with its term it names one change.
 */
public final class MirrorTerms {
  /** Pairs of varints: a term's first version, and its number. */
  private static final String KEY = "mirror/terms";

  /**
   * One term's part of the outboxes.
   *
   * @param number 0 for the mirrors of a release that logged no terms
   */
  public record Term(long number, long lastVersion) {}

  private final TreeMap<Long, Long> numbersByFirstVersion = new TreeMap<>(Map.of(0L, 0L));
  private final long ownFirstVersion;
  private final Term ownTerm;
  private final long previousTerm;

  /** Logs the start of {@code term}, in which {@code evaluator} must have made no change yet. */
  public MirrorTerms(ShardState state, Evaluator evaluator, long term) {
    ownFirstVersion = evaluator.getNextVersion();
    ownTerm = new Term(term, Long.MAX_VALUE);
    SystemValue stored = state.getSystemValue(KEY);
    if (stored != null) {
      numbersByFirstVersion.putAll(decodePairs(stored.bytes()));
    }
    previousTerm = requireNonNull(numbersByFirstVersion.lastEntry()).getValue();
    numbersByFirstVersion.put(ownFirstVersion, term);
    numbersByFirstVersion
        .headMap(numbersByFirstVersion.floorKey(state.getLinks().getFirstUntrimmedBound()))
        .clear();
    evaluator.setSystemValue(KEY, encodePairs(numbersByFirstVersion));
  }

  /** Returns the term of the last earlier leader that may have evaluated a write, or 0. */
  public long getPreviousTerm() {
    return previousTerm;
  }

  /** Returns the term of the mirror that follows {@code position} in the outbox of {@code link}. */
  public Term findTermAfter(MirrorLink link, MirrorLink.OutboxPosition position) {
    if (position.version() >= ownFirstVersion) {
      return ownTerm;
    }
    long version = link.advancePosition(position, Long.MAX_VALUE, 1).version();
    Long nextFirstVersion = numbersByFirstVersion.higherKey(version);
    return nextFirstVersion == null
        ? ownTerm
        : new Term(
            requireNonNull(numbersByFirstVersion.floorEntry(version)).getValue(),
            nextFirstVersion - 1);
  }

  static NavigableMap<Long, Long> decodePairs(byte[] encoded) {
    TreeMap<Long, Long> pairs = new TreeMap<>();
    WireReader input = new WireReader(encoded);
    while (input.hasRemaining()) {
      pairs.put(input.readVarint(), input.readVarint());
    }
    return pairs;
  }

  static byte[] encodePairs(Map<Long, Long> pairs) {
    WireWriter output = new WireWriter();
    pairs.forEach((key, value) -> output.writeVarint(key).writeVarint(value));
    return output.toByteArray();
  }
}
