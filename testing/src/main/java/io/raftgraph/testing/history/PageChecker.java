package io.raftgraph.testing.history;

import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.testing.history.StepSelection.Half;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that consecutive pages hold each edge that existed throughout exactly once, unless they
 * report {@code list_changed} (P11).
 */
final class PageChecker {
  /** The edges of all pages before a token, and the states that those pages may have seen. */
  private record EarlierPages(List<Half> halves, ReadWindow window) {}

  private final Map<String, EarlierPages> earlierPagesByToken = new HashMap<>();

  /** Must be called in the order of {@link Operation#endNs}. */
  void checkPage(TraverseRequest request, TraverseResponse response, TraversalChecker checker) {
    ReadWindow pageWindow = checker.getWindow();
    EarlierPages earlier =
        earlierPagesByToken.getOrDefault(
            request.getPageToken(), new EarlierPages(List.of(), pageWindow));
    List<Half> halves = new ArrayList<>(earlier.halves);
    halves.addAll(checker.checkPage(request, response, halves.isEmpty() ? null : halves.getLast()));
    ReadWindow window =
        new ReadWindow(
            pageWindow.log(),
            shard ->
                Math.min(
                    earlier.window.lowestSequences().applyAsLong(shard),
                    pageWindow.lowestSequences().applyAsLong(shard)),
            pageWindow.highestSequences());
    if (response.hasNextPageToken()) {
      earlierPagesByToken.put(response.getNextPageToken(), new EarlierPages(halves, window));
    }
    if (response.getListChanged()) {
      checker.require(response.getTruncated(), "has list_changed without truncated");
      return;
    }
    List<Half> identities = halves.stream().map(PageChecker::getIdentity).toList();
    for (Half half :
        new StepSelection(window, request.getStart(0), request.getSteps(0), Integer.MAX_VALUE, null)
            .required) {
      int count = Collections.frequency(identities, getIdentity(half));
      checker.require(
          count == 1 || (count == 0 && response.hasNextPageToken()),
          "and its earlier pages hold an edge %d times without list_changed: %s"
              .formatted(count, half.edge()));
    }
  }

  private static Half getIdentity(Half half) {
    return new Half(
        half.isIncoming(),
        half.edge().toBuilder().clearTimestampMs().clearVersion().clearProperties().build());
  }
}
