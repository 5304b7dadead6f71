package io.raftgraph.graph.state;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import java.util.NavigableMap;

/**
 * What a leader has received from one source shard, including its pending entries.
 *
 * <p>A system value holds the last version of each recent {@link MirrorTerms term} of the source.
 * After an override of the source, it tells resent mirrors from new ones that reuse their versions.
 */
final class ReceivedMirrors {
  /** The mirrors of even earlier terms count as received, so that none is ever repeated. */
  static final int MAX_EARLIER_TERMS = 32;

  private final Evaluator evaluator;
  private final String key;
  private long lastVersion;

  /** The term of the last mirror, and the epoch of the leader that sent it. */
  private long lastTerm;

  private long lastSenderEpoch;

  /** Encoded pairs of a term and its last version. */
  private byte[] earlierTerms = {};

  /** The epoch of the last accepted sender. */
  long peerEpoch;

  /** Whether an operator's override lost saved writes, so that halves may disagree. */
  boolean isDiverged;

  ReceivedMirrors(ShardState state, Evaluator evaluator, int sourceShard) {
    this.evaluator = evaluator;
    key = "mirror/received/" + sourceShard;
    MirrorLink link = state.findLink(sourceShard);
    if (link != null) {
      lastVersion = link.getReceivedVersion();
      peerEpoch = link.getPeerEpoch();
      isDiverged = link.isDiverged();
    }
    SystemValue stored = state.getSystemValue(key);
    if (stored != null) {
      WireReader input = new WireReader(stored.bytes());
      lastTerm = input.readVarint();
      lastSenderEpoch = input.readVarint();
      earlierTerms = input.readBytes();
    }
  }

  long getLastVersion() {
    return lastVersion;
  }

  /**
   * Returns the last version of each earlier term whose history is concurrent to that of {@link
   * #getLastVersion}.
   */
  List<Long> listConcurrentVersions() {
    return MirrorTerms.decodePairs(earlierTerms).values().stream()
        .filter(
            version ->
                !OverrideState.isVersionWithinBound(version, lastVersion)
                    && !OverrideState.isVersionWithinBound(lastVersion, version))
        .toList();
  }

  /**
   * Returns the version through which the mirrors of the term of {@code header} must be skipped.
   */
  long findReceivedVersion(MirrorBatchHeader header) {
    if (header.term() == lastTerm) {
      return lastVersion;
    }
    if (header.term() < lastTerm && header.sourceEpoch() == lastSenderEpoch) {
      // Even if this shard has lost them, they must not overwrite later changes.
      return Long.MAX_VALUE;
    }
    NavigableMap<Long, Long> versionsByTerm = MirrorTerms.decodePairs(earlierTerms);
    // A sender with a lower, concurrent epoch has new mirrors in terms below all stored ones.
    boolean isForgotten =
        header.sourceEpoch() > lastSenderEpoch
            && versionsByTerm.size() == MAX_EARLIER_TERMS
            && header.term() < versionsByTerm.firstKey();
    return isForgotten ? Long.MAX_VALUE : versionsByTerm.getOrDefault(header.term(), 0L);
  }

  /** Records a mirror whose in half the open entry gets. */
  void addMirror(MirrorBatchHeader header, long version) {
    if (header.term() != lastTerm || header.sourceEpoch() != lastSenderEpoch) {
      logTermChange(header);
    }
    lastVersion = version;
  }

  private void logTermChange(MirrorBatchHeader header) {
    NavigableMap<Long, Long> versionsByTerm = MirrorTerms.decodePairs(earlierTerms);
    versionsByTerm.put(lastTerm, lastVersion);
    if (versionsByTerm.size() > MAX_EARLIER_TERMS) {
      versionsByTerm.pollFirstEntry();
    }
    earlierTerms = MirrorTerms.encodePairs(versionsByTerm);
    lastTerm = header.term();
    lastSenderEpoch = header.sourceEpoch();
    evaluator.setSystemValue(
        key,
        new WireWriter()
            .writeVarint(lastTerm)
            .writeVarint(lastSenderEpoch)
            .writeBytes(earlierTerms)
            .toByteArray());
  }
}
