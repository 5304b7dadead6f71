package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.bench.workload.VertexLabel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.LongHashSet;

/**
 * Searches for versions of the edge lists of a two-hop traversal, from an account to accounts, that
 * give a recorded vertex set. The answer's Bloom filter rules out nearly all wrong versions of each
 * second-hop list by itself, so few combinations remain. Not thread-safe.
 */
final class TwoHopMatcher {
  /** What one version of a second-hop list contributes to the answer. */
  private record Contribution(long[] vertexHashes, boolean truncated) {}

  private final VersionedEdgeLists firstLists;
  private final VersionedEdgeLists secondLists;
  private final EdgeSelection firstHop;
  private final EdgeSelection secondHop;
  private final boolean excludesStart;
  private final AnswerDigest expected = new AnswerDigest();
  private final LongHashSet distinctVertices = new LongHashSet(256);

  private TwoHopMatcher(
      VersionedEdgeLists firstLists,
      EdgeSelection firstHop,
      VersionedEdgeLists secondLists,
      EdgeSelection secondHop,
      boolean excludesStart) {
    this.firstLists = firstLists;
    this.firstHop = firstHop;
    this.secondLists = secondLists;
    this.secondHop = secondHop;
    this.excludesStart = excludesStart;
  }

  static TwoHopMatcher createForSharedDevices(GraphModel model) {
    return new TwoHopMatcher(
        model.accountDevices(),
        new EdgeSelection(model.keys(), VertexLabel.DEVICE, RiskQuery.DEVICE_LIMIT),
        model.deviceAccounts(),
        new EdgeSelection(model.keys(), VertexLabel.ACCOUNT, RiskQuery.DEVICE_ACCOUNT_LIMIT),
        true);
  }

  static TwoHopMatcher createForTransfers(GraphModel model) {
    return new TwoHopMatcher(
        model.accountTransfers(),
        new EdgeSelection(model.keys(), VertexLabel.ACCOUNT, RiskQuery.TRANSFER_LIMIT),
        model.accountTransfers(),
        new EdgeSelection(model.keys(), VertexLabel.ACCOUNT, RiskQuery.TRANSFER_LIMIT),
        false);
  }

  boolean matchAnswer(RecordedAnswer answer, int start) {
    Map<Integer, List<Contribution>> candidatesByNeighbor = new HashMap<>();
    return answer.findVersion(
        firstLists,
        start,
        Long.MIN_VALUE,
        firstHop,
        () -> matchSecondHop(answer, start, candidatesByNeighbor));
  }

  private boolean matchSecondHop(
      RecordedAnswer answer, int start, Map<Integer, List<Contribution>> candidatesByNeighbor) {
    List<List<Contribution>> candidateLists = new ArrayList<>();
    for (int i = 0; i < firstHop.getCount(); i++) {
      if (isFirstOccurrence(i)) {
        List<Contribution> candidates =
            candidatesByNeighbor.computeIfAbsent(
                firstHop.neighbors[i], neighbor -> listCandidates(answer, start, neighbor));
        if (candidates.isEmpty()) {
          return false;
        }
        candidateLists.add(candidates);
      }
    }
    candidateLists.sort(Comparator.comparingInt(List::size));
    return findCombination(answer, candidateLists, new ArrayList<>(), new LongHashSet());
  }

  private boolean isFirstOccurrence(int index) {
    for (int i = 0; i < index; i++) {
      if (firstHop.neighbors[i] == firstHop.neighbors[index]) {
        return false;
      }
    }
    return true;
  }

  private List<Contribution> listCandidates(RecordedAnswer answer, int start, int neighbor) {
    List<Contribution> candidates = new ArrayList<>(2);
    answer.findVersion(
        secondLists,
        neighbor,
        Long.MIN_VALUE,
        secondHop,
        () -> {
          addCandidate(answer.digest, start, candidates);
          return false;
        });
    return candidates;
  }

  /** Adds the current second hop to {@code candidates}, unless the Bloom filter rules it out. */
  private void addCandidate(AnswerDigest digest, int start, List<Contribution> candidates) {
    long[] vertexHashes = new long[secondHop.getCount()];
    int count = 0;
    for (int i = 0; i < secondHop.getCount(); i++) {
      if (!excludesStart || secondHop.neighbors[i] != start) {
        vertexHashes[count] = secondHop.hashNeighbor(i);
        if (!digest.mayContainVertex(vertexHashes[count++])) {
          return;
        }
      }
    }
    candidates.add(new Contribution(Arrays.copyOf(vertexHashes, count), secondHop.isTruncated()));
  }

  /** Many choices give the same partial union, and {@code triedUnions} skips the repeats. */
  private boolean findCombination(
      RecordedAnswer answer,
      List<List<Contribution>> candidateLists,
      List<Contribution> chosen,
      LongHashSet triedUnions) {
    if (chosen.size() == candidateLists.size()) {
      return hashUnion(chosen) == answer.digest.hash;
    }
    List<Contribution> candidates = candidateLists.get(chosen.size());
    for (Contribution candidate : candidates) {
      chosen.add(candidate);
      if (answer.consumeStep()
          && (candidates.size() == 1
              || triedUnions.add(((long) chosen.size() << 32) + hashUnion(chosen)))
          && findCombination(answer, candidateLists, chosen, triedUnions)) {
        return true;
      }
      chosen.removeLast();
    }
    return false;
  }

  private int hashUnion(List<Contribution> contributions) {
    boolean truncated = firstHop.isTruncated();
    expected.clear();
    distinctVertices.clear();
    for (Contribution contribution : contributions) {
      truncated |= contribution.truncated();
      for (long vertexHash : contribution.vertexHashes()) {
        if (distinctVertices.add(vertexHash)) {
          expected.addVertex(vertexHash);
        }
      }
    }
    return expected.setTruncated(truncated).hash;
  }
}
