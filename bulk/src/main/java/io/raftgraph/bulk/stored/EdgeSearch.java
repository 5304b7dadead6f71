package io.raftgraph.bulk.stored;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.KeySelector;
import io.raftgraph.protocol.v1.MaintenanceServiceGrpc;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.SearchEdgesRequest;
import io.raftgraph.protocol.v1.SearchEdgesResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches all stored edges of a label, in rounds of one page per shard. The timeout applies to
 * each page, and not to the search.
 */
public final class EdgeSearch {
  /** The longest names of one request fit in 1 MiB. */
  private static final int MAX_NAMES_PER_SEARCH = 1000;

  private static final int MAX_CONCURRENT_PAGES = 64;
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  private final RaftGraphClient client;
  private final Duration timeout;

  /** Lets the types and the batch of a label without edges share one scan. */
  private final Map<String, Boolean> hasEdgesByLabel = new HashMap<>();

  private record SearchResult(boolean hasEdges, List<Property> properties) {}

  EdgeSearch(RaftGraphClient client, Duration timeout) {
    this.client = client;
    this.timeout = timeout;
  }

  public boolean hasEdges(String label) {
    if (!hasEdgesByLabel.containsKey(label)) {
      searchShards(label, List.of(), null);
    }
    return !isKnownToBeEmpty(label);
  }

  /** Needs feature level 2. */
  public boolean hasEdges(String label, KeySelector keys) {
    return !isKnownToBeEmpty(label) && searchShards(label, List.of(), keys).hasEdges;
  }

  /** Returns at least one value for each of {@code names} that an edge with {@code label} has. */
  public List<Property> findProperties(String label, List<String> names) {
    List<Property> found = new ArrayList<>();
    for (List<String> part : Lists.partition(names, MAX_NAMES_PER_SEARCH)) {
      if (!isKnownToBeEmpty(label)) {
        found.addAll(searchShards(label, part, null).properties);
      }
    }
    return found;
  }

  private boolean isKnownToBeEmpty(String label) {
    return !hasEdgesByLabel.getOrDefault(label, true);
  }

  /** Ends early once it has found an edge, and a value for each of {@code names}. */
  private SearchResult searchShards(String label, List<String> names, @Nullable KeySelector keys) {
    List<SearchEdgesRequest.Builder> requests =
        IntStream.range(0, client.getTopology().getShardCount())
            .mapToObj(shard -> SearchEdgesRequest.newBuilder().setShard(shard).setLabel(label))
            .map(request -> keys == null ? request : request.setKeys(keys))
            .toList();
    Set<String> missingNames = new LinkedHashSet<>(names);
    List<Property> found = new ArrayList<>();
    boolean hasEdges = false;
    while (!requests.isEmpty() && !(hasEdges && missingNames.isEmpty())) {
      List<SearchEdgesResponse> pages =
          requests.stream()
              .map(request -> request.clearProperties().addAllProperties(missingNames).build())
              .toList()
              .stream()
              .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_PAGES, this::readPage))
              .toList();
      for (int index = 0; index < pages.size(); index++) {
        SearchEdgesResponse page = pages.get(index);
        requests.get(index).setPosition(page.getNextPosition());
        hasEdges |= page.getHasEdges();
        found.addAll(page.getPropertiesList());
        page.getPropertiesList().forEach(property -> missingNames.remove(property.getName()));
      }
      requests = requests.stream().filter(request -> !request.getPosition().isEmpty()).toList();
    }
    if (keys == null || hasEdges) {
      hasEdgesByLabel.put(label, hasEdges);
    }
    return new SearchResult(hasEdges, found);
  }

  private SearchEdgesResponse readPage(SearchEdgesRequest request) {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        return client.call(
            MaintenanceServiceGrpc.getSearchEdgesMethod().toBuilder().setSafe(true).build(),
            request);
      } catch (RaftGraphException e) {
        if (!Errors.isTransient(e.getCode()) || System.nanoTime() - deadlineNs >= 0) {
          throw e;
        }
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
  }
}
