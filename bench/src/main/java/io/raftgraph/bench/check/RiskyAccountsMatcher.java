package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.bench.workload.VertexLabel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Searches for versions of edge lists and risks that give the exact answer of {@link
 * RiskQuery#SHARED_DEVICES} with its vertex filter. The filter of each edge, and each returned
 * risk, may see any version that was visible during the read. Not thread-safe.
 */
final class RiskyAccountsMatcher {
  private static final int LIMIT = RiskQuery.DEVICE_ACCOUNT_LIMIT;
  private static final int PASSING_RISKS = -1 << RiskQuery.MIN_RISK;

  private final GraphModel model;
  private final EdgeSelection firstSelection;
  private final Map<Integer, Set<Contribution>> contributionsByDevice = new HashMap<>();

  /** The returned accounts, ascending. The bit sets hold indexes into this array. */
  private int[] accounts = new int[0];

  private int start;

  /**
   * What one device may have added to the answer: all {@code certain} accounts, and any {@code
   * optionalCount} of those whose filter had both results during the read.
   */
  private record Contribution(
      BitSet certain, BitSet optional, int optionalCount, boolean mayBeTruncated) {}

  RiskyAccountsMatcher(GraphModel model) {
    this.model = model;
    firstSelection = new EdgeSelection(model.keys, VertexLabel.ACCOUNT, 3 * LIMIT);
  }

  /** {@code entries} are the sorted {@link AnswerDigest#accounts}. */
  boolean matchAnswer(RecordedAnswer answer, int startAccount, int[] entries) {
    start = startAccount;
    accounts = new int[entries.length];
    for (int i = 0; i < entries.length; i++) {
      accounts[i] = entries[i] / RiskQuery.RISK_LEVEL_COUNT;
      if (accounts[i] >= model.risks.getVertexCount()
          || accounts[i] == start
          || (i > 0 && accounts[i] == accounts[i - 1])
          || (model.risks.getVisibleRisks(accounts[i], answer)
                  & (1 << (entries[i] % RiskQuery.RISK_LEVEL_COUNT)))
              == 0) {
        return false;
      }
    }
    contributionsByDevice.clear();
    return answer.digest.hash >>> 1 == 0
        && answer.findVersion(
            model.accountDevices.lists,
            start,
            version -> matchDevices(answer, VersionedEdgeLists.getRow(start, version)));
  }

  private boolean matchDevices(RecordedAnswer answer, int row) {
    List<Set<Contribution>> candidates =
        IntStream.range(0, model.accountDevices.getNeighborCount(row))
            .map(index -> model.accountDevices.getNeighbor(row, index))
            .distinct()
            .mapToObj(
                device ->
                    contributionsByDevice.computeIfAbsent(
                        device, _ -> listContributions(answer, device)))
            .toList();
    return findCombination(
        answer, candidates, new ArrayList<>(), model.accountDevices.isTruncated(row));
  }

  private Set<Contribution> listContributions(RecordedAnswer answer, int device) {
    Set<Contribution> contributions = new LinkedHashSet<>();
    answer.findVersion(
        model.deviceAccounts.lists,
        device,
        version -> {
          addContributions(
              answer, listPassableEdges(answer, device, version, firstSelection), contributions);
          return false;
        });
    return contributions;
  }

  /**
   * Returns the accounts of the edges that may pass the filter, in edge order, until more than the
   * limit certainly do. An account that may also fail is complemented.
   */
  private int[] listPassableEdges(
      RecordedAnswer answer, int device, int version, EdgeSelection selection) {
    model.deviceAccounts.lists.selectEdges(device, version, Long.MIN_VALUE, selection);
    int[] edges = new int[selection.getCount()];
    int count = 0;
    int certainCount = 0;
    for (int i = 0; i < selection.getCount() && certainCount <= LIMIT; i++) {
      int risks = model.risks.getVisibleRisks(selection.neighbors[i], answer);
      if ((risks & PASSING_RISKS) != 0) {
        boolean isCertain = (risks & ~PASSING_RISKS) == 0;
        edges[count++] = isCertain ? selection.neighbors[i] : ~selection.neighbors[i];
        certainCount += isCertain ? 1 : 0;
      }
    }
    return (certainCount > LIMIT || !selection.isTruncated())
        ? Arrays.copyOf(edges, count)
        : listPassableEdges(
            answer,
            device,
            version,
            new EdgeSelection(model.keys, VertexLabel.ACCOUNT, 2 * selection.getCount()));
  }

  /**
   * Adds a contribution for each edge at which the limit may have been reached, and for a list that
   * ends before it.
   */
  private void addContributions(
      RecordedAnswer answer, int[] edges, Set<Contribution> contributions) {
    int lastCertainIndex = edges.length - 1;
    while (lastCertainIndex >= 0 && edges[lastCertainIndex] < 0) {
      lastCertainIndex--;
    }
    BitSet certain = new BitSet();
    BitSet optional = new BitSet();
    int certainCount = 0;
    int optionalCount = 0;
    for (int i = 0; i < edges.length; i++) {
      boolean isCertain = edges[i] >= 0;
      int account = isCertain ? edges[i] : ~edges[i];
      int index = Arrays.binarySearch(accounts, account);
      if (index >= 0) {
        (isCertain ? certain : optional).set(index);
      } else if (account != start) {
        if (isCertain) {
          return;
        }
        continue;
      }
      certainCount += isCertain ? 1 : 0;
      optionalCount += isCertain ? 0 : 1;
      if (certainCount > LIMIT) {
        return;
      }
      if (certainCount + optionalCount >= LIMIT
          && (answer.digest.isTruncated() || i >= lastCertainIndex)) {
        contributions.add(
            new Contribution(
                (BitSet) certain.clone(),
                (BitSet) optional.clone(),
                LIMIT - certainCount,
                i + 1 < edges.length));
      }
    }
    if (certainCount + optionalCount < LIMIT) {
      contributions.add(new Contribution(certain, optional, optionalCount, false));
    }
  }

  private boolean findCombination(
      RecordedAnswer answer,
      List<Set<Contribution>> candidates,
      List<Contribution> chosen,
      boolean isTruncated) {
    if (chosen.size() == candidates.size()) {
      return isTruncated == answer.digest.isTruncated() && coversAccounts(chosen);
    }
    BitSet reachable = new BitSet();
    Consumer<Contribution> addReachable =
        contribution -> {
          reachable.or(contribution.certain);
          reachable.or(contribution.optional);
        };
    chosen.forEach(addReachable);
    candidates
        .subList(chosen.size(), candidates.size())
        .forEach(remaining -> remaining.forEach(addReachable));
    if (reachable.cardinality() < accounts.length) {
      return false;
    }
    for (Contribution contribution : candidates.get(chosen.size())) {
      chosen.add(contribution);
      if (answer.consumeStep()
          && findCombination(
              answer,
              candidates,
              chosen,
              isTruncated || (contribution.mayBeTruncated && answer.digest.isTruncated()))) {
        return true;
      }
      chosen.removeLast();
    }
    return false;
  }

  /** Solves the bipartite matching of the remaining accounts to the devices' optional edges. */
  private boolean coversAccounts(List<Contribution> chosen) {
    BitSet remaining = new BitSet();
    remaining.set(0, accounts.length);
    List<BitSet> slots = new ArrayList<>();
    for (Contribution contribution : chosen) {
      remaining.andNot(contribution.certain);
      slots.addAll(Collections.nCopies(contribution.optionalCount, contribution.optional));
    }
    int[] accountsBySlot = new int[slots.size()];
    Arrays.fill(accountsBySlot, -1);
    return remaining.stream()
        .allMatch(account -> assignSlot(account, slots, accountsBySlot, new BitSet()));
  }

  private static boolean assignSlot(
      int account, List<BitSet> slots, int[] accountsBySlot, BitSet visitedSlots) {
    for (int slot = 0; slot < slots.size(); slot++) {
      if (slots.get(slot).get(account) && !visitedSlots.get(slot)) {
        visitedSlots.set(slot);
        if (accountsBySlot[slot] < 0
            || assignSlot(accountsBySlot[slot], slots, accountsBySlot, visitedSlots)) {
          accountsBySlot[slot] = account;
          return true;
        }
      }
    }
    return false;
  }
}
