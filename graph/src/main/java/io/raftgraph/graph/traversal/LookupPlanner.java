package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.PropertyKeyRange;
import io.raftgraph.graph.store.PropertyKeys;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the key ranges of indexed properties to which a filter confines its matches. A cover is a
 * list of non-empty ranges, at least one of which holds a key of each matching vertex.
 */
public final class LookupPlanner {
  /** A shard estimates the size of each cover for each part of a scan. */
  private static final int MAX_COVER_COUNT = 4;

  private final List<Slice> indexedProperties;
  private final List<List<PropertyKeyRange>> covers = new ArrayList<>();

  private LookupPlanner(List<Slice> indexedProperties) {
    this.indexedProperties = indexedProperties;
  }

  /** Returns alternative covers of the validated {@code filter}, or none if it needs a scan. */
  public static List<List<PropertyKeyRange>> findCovers(
      Filter filter, List<Slice> indexedProperties) {
    if (indexedProperties.isEmpty()) {
      return List.of();
    }
    LookupPlanner planner = new LookupPlanner(indexedProperties);
    planner.addConjunction(filter);
    return planner.covers.stream()
        .sorted(Comparator.comparing(LookupPlanner::hasMultipleKeyRange))
        .limit(MAX_COVER_COUNT)
        .toList();
  }

  private void addConjunction(Filter filter) {
    Slice property = Slice.of(filter.getProperty());
    if (indexedProperties.contains(property)) {
      addComparisons(property, filter);
    }
    filter.getAndList().forEach(this::addConjunction);
    if (filter.hasOr()) {
      addDisjunction(filter.getOr().getFiltersList());
    }
  }

  private void addComparisons(Slice property, Filter filter) {
    if (filter.hasEq()) {
      addCover(List.of(createEqualRange(property, filter.getEq())));
    }
    if (filter.hasIn()) {
      addCover(
          filter.getIn().getValuesList().stream()
              .map(value -> createEqualRange(property, value))
              .toList());
    }
    if (filter.hasGt()) {
      addLowerBound(property, readValue(filter.getGt()), false);
    }
    if (filter.hasGte()) {
      addLowerBound(property, readValue(filter.getGte()), true);
    }
    if (filter.hasLt()) {
      addUpperBound(property, readValue(filter.getLt()), false);
    }
    if (filter.hasLte()) {
      addUpperBound(property, readValue(filter.getLte()), true);
    }
    if (filter.hasStartsWith()) {
      addLowerBound(property, readValue(filter.getStartsWith()), true);
      Slice prefixEnd = FilterCompiler.encodePrefixEnd(filter.getStartsWith());
      addUpperBound(property, new PropertyReader().moveToMessage(prefixEnd), false);
    }
    if (filter.getExists()) {
      addCover(List.of(new PropertyKeyRange(property, new Slice(), Slice.of(new byte[] {-1}))));
    }
  }

  private void addLowerBound(Slice property, PropertyReader value, boolean includesValue) {
    Slice start = PropertyKeys.createLowerBound(value, includesValue);
    addCover(List.of(new PropertyKeyRange(property, start, PropertyKeys.createKindEnd(value))));
  }

  private void addUpperBound(Slice property, PropertyReader value, boolean includesValue) {
    Slice end = PropertyKeys.createUpperBound(value, includesValue);
    addCover(List.of(new PropertyKeyRange(property, PropertyKeys.createKindStart(value), end)));
  }

  private void addDisjunction(List<Filter> branches) {
    List<PropertyKeyRange> union = new ArrayList<>();
    for (Filter branch : branches) {
      List<List<PropertyKeyRange>> branchCovers = findCovers(branch, indexedProperties);
      if (branchCovers.isEmpty()) {
        return;
      }
      union.addAll(branchCovers.getFirst());
    }
    addCover(union);
  }

  /** Merges {@code cover} into an earlier one if that adds no range. */
  private void addCover(List<PropertyKeyRange> cover) {
    for (int index = 0; index < covers.size(); index++) {
      List<PropertyKeyRange> other = covers.get(index);
      List<PropertyKeyRange> merged =
          cover.size() == 1 ? intersectCovers(cover, other) : intersectCovers(other, cover);
      if (merged != null) {
        covers.set(index, merged);
        return;
      }
    }
    covers.add(cover.stream().filter(range -> !range.isEmpty()).toList());
  }

  /** Returns null unless {@code bound} is one range, and {@code cover} has only its property. */
  private static @Nullable List<PropertyKeyRange> intersectCovers(
      List<PropertyKeyRange> bound, List<PropertyKeyRange> cover) {
    if (bound.size() != 1
        || !cover.stream()
            .allMatch(range -> range.property().equals(bound.getFirst().property()))) {
      return null;
    }
    return cover.stream()
        .map(bound.getFirst()::intersect)
        .filter(range -> !range.isEmpty())
        .toList();
  }

  private static boolean hasMultipleKeyRange(List<PropertyKeyRange> cover) {
    return !cover.stream().allMatch(PropertyKeyRange::hasSingleKey);
  }

  private static PropertyKeyRange createEqualRange(Slice property, Value value) {
    Slice key = PropertyKeys.createKey(readValue(value));
    return new PropertyKeyRange(property, key, PropertyKeys.createSuccessor(key));
  }

  private static PropertyReader readValue(Value value) {
    return new PropertyReader().moveToMessage(Slice.of(value.toByteArray()));
  }
}
