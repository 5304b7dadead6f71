package io.raftgraph.cypher.plan;

import static java.util.Objects.requireNonNull;

import io.raftgraph.cypher.ast.Expression;
import io.raftgraph.cypher.ast.Operator;
import io.raftgraph.cypher.ast.PathPattern;
import io.raftgraph.cypher.graph.Condition;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.graph.IndexedProperty;
import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.semantic.BoundClause;
import io.raftgraph.cypher.semantic.Term;
import io.raftgraph.cypher.value.Direction;
import io.raftgraph.cypher.value.ValueType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Orders the elements of one {@code MATCH}. It follows edges from bound vertices while it can, and
 * otherwise anchors a vertex: by label and key, by element id, by an indexed property, or last by a
 * scan. Each predicate is checked as soon as its slots are bound.
 */
final class MatchPlanner {
  /**
   * The next clause needs only {@code limit} rows: the newest by the edge in {@code edgeSlot}, or
   * if that is null, the first.
   */
  record RowDemand(Step.EdgeLimit limit, @Nullable Integer edgeSlot) {}

  private record Segment(
      int leftSlot, BoundClause.Link link, int rightSlot, BoundClause.Chain chain) {
    boolean isShortest() {
      return chain.selector() != PathPattern.Selector.ALL;
    }
  }

  private final PipelineBuilder.StatementContext context;
  private final PipelineBuilder pipeline;
  private final BitSet boundSlots;
  private final PendingPredicates predicates;
  private final @Nullable RowDemand demand;
  private final Set<Integer> vertexSlots = new LinkedHashSet<>();
  private final List<Segment> segments = new ArrayList<>();
  private final List<BoundClause.Chain> unassignedPaths = new ArrayList<>();
  private final List<BoundClause.Link> matchedLinks = new ArrayList<>();

  MatchPlanner(
      PipelineBuilder.StatementContext context,
      PipelineBuilder pipeline,
      BoundClause.Match match,
      @Nullable RowDemand demand) {
    this.context = context;
    this.pipeline = pipeline;
    this.demand = demand;
    boundSlots = pipeline.getBoundSlots();
    predicates = new PendingPredicates(match.predicates(), boundSlots);
    for (BoundClause.Chain chain : match.chains()) {
      vertexSlots.addAll(chain.vertexSlots());
      for (int i = 0; i < chain.links().size(); i++) {
        segments.add(
            new Segment(
                chain.vertexSlots().get(i),
                chain.links().get(i),
                chain.vertexSlots().get(i + 1),
                chain));
      }
      if (chain.path() != null && chain.selector() == PathPattern.Selector.ALL) {
        unassignedPaths.add(chain);
      }
    }
  }

  void plan() {
    vertexSlots.stream()
        .filter(boundSlots::get)
        .forEach(slot -> pipeline.add(new Step.RequireVertex(slot)));
    while (true) {
      assignCompletePaths();
      List<Integer> unboundVertices =
          vertexSlots.stream().filter(slot -> !boundSlots.get(slot)).toList();
      boolean complete = unboundVertices.isEmpty() && segments.isEmpty();
      pipeline.addFilter(predicates.removeReady(complete));
      if (complete) {
        return;
      }
      Segment next =
          segments.stream()
              .filter(segment -> !segment.isShortest() && rankSegment(segment) > 0)
              .max(Comparator.comparingInt(this::rankSegment))
              .orElse(null);
      if (next != null) {
        planSegment(next);
      } else if (!unboundVertices.isEmpty()) {
        planAnchor(unboundVertices);
      } else {
        planSegment(segments.getFirst());
      }
    }
  }

  /** Prefers a bound edge, then an edge between bound vertices. 0 means that nothing is bound. */
  private int rankSegment(Segment segment) {
    return (boundSlots.get(segment.link().slot()) ? 3 : 0)
        + (boundSlots.get(segment.leftSlot()) ? 1 : 0)
        + (boundSlots.get(segment.rightSlot()) ? 1 : 0);
  }

  private void assignCompletePaths() {
    List<BoundClause.Chain> complete =
        unassignedPaths.stream()
            .filter(
                chain ->
                    boundSlots.get(chain.vertexSlots().getFirst())
                        && matchedLinks.containsAll(chain.links()))
            .toList();
    unassignedPaths.removeAll(complete);
    pipeline.addAssignments(complete.stream().map(chain -> requireNonNull(chain.path())).toList());
  }

  private void planAnchor(List<Integer> unboundVertices) {
    if (context.allowsPushdown()) {
      for (int slot : unboundVertices) {
        if (planKeyLookUp(slot) || planElementIdLookUp(slot, ValueType.VERTEX)) {
          return;
        }
      }
      for (Segment segment : segments) {
        if (segment.link().hops() == null
            && planElementIdLookUp(segment.link().slot(), ValueType.EDGE)) {
          return;
        }
      }
      if (planPropertyLookUp(unboundVertices)) {
        return;
      }
    }
    int slot = Collections.max(unboundVertices, Comparator.comparingInt(this::rankScan));
    String label = context.allowsPushdown() ? findSingleLabel(slot) : null;
    pipeline.add(
        new Step.Scan(
            slot,
            label,
            context.allowsPushdown() ? predicates.findPushable(slot, false) : List.of()));
    context.addNotification(Notification.UNANCHORED_SCAN);
    boundSlots.set(slot);
  }

  private @Nullable String findSingleLabel(int slot) {
    Term.LabelTest test = predicates.findLabelTest(slot);
    return test != null && test.labels().size() == 1 ? test.labels().iterator().next() : null;
  }

  private boolean planPropertyLookUp(List<Integer> unboundVertices) {
    PropertyPredicate anchor =
        unboundVertices.stream()
            .flatMap(slot -> predicates.findPushable(slot, false).stream())
            .filter(predicate -> rankLookUp(predicate) > 0 && isIndexed(predicate))
            .max(Comparator.comparingInt(MatchPlanner::rankLookUp))
            .orElse(null);
    if (anchor == null) {
      return false;
    }
    int slot = anchor.slot();
    List<PropertyPredicate> conditions = new ArrayList<>(predicates.findPushable(slot, false));
    conditions.remove(anchor);
    conditions.addFirst(anchor);
    pipeline.prepare(List.of(anchor.value()));
    pipeline.add(new Step.LookUpProperty(slot, requireNonNull(findSingleLabel(slot)), conditions));
    boundSlots.set(slot);
    return true;
  }

  private boolean isIndexed(PropertyPredicate predicate) {
    String label = findSingleLabel(predicate.slot());
    return label != null && context.hasIndex(new IndexedProperty(label, predicate.property()));
  }

  /** Prefers the relations that usually have few matches. 0 means that it is no anchor. */
  private static int rankLookUp(PropertyPredicate predicate) {
    return switch (predicate.relation()) {
      case EQ -> 4;
      case IN -> 3;
      case STARTS_WITH -> 2;
      case LT, LTE, GT, GTE -> 1;
      case NE, EXISTS -> 0;
    };
  }

  private int rankScan(int slot) {
    return (predicates.findPushable(slot, false).isEmpty() ? 0 : 2)
        + (predicates.findLabelTest(slot) == null ? 0 : 1);
  }

  private boolean planKeyLookUp(int slot) {
    Term.LabelTest test = predicates.findLabelTest(slot);
    Term keys = predicates.findCandidates(new Term.Property(new Term.Slot(slot), DataMapping.KEY));
    if (test == null || keys == null) {
      return false;
    }
    // An edge proves that its endpoints exist.
    boolean hasEdge =
        segments.stream()
            .anyMatch(
                segment ->
                    (segment.leftSlot() == slot || segment.rightSlot() == slot)
                        && (segment.link().hops() == null || segment.link().hops().min() > 0));
    pipeline.prepare(List.of(keys));
    pipeline.add(new Step.LookUpKeys(slot, test.labels(), keys, !hasEdge));
    predicates.remove(test);
    boundSlots.set(slot);
    return true;
  }

  private boolean planElementIdLookUp(int slot, ValueType type) {
    Term elementIds = predicates.findCandidates(Terms.createCall("elementid", new Term.Slot(slot)));
    if (elementIds == null) {
      return false;
    }
    pipeline.prepare(List.of(elementIds));
    pipeline.add(new Step.LookUpElementIds(slot, type, elementIds));
    boundSlots.set(slot);
    return true;
  }

  private void planSegment(Segment segment) {
    BoundClause.Link link = segment.link();
    boolean reversed = !boundSlots.get(segment.leftSlot());
    Step.Endpoint from = toEndpoint(reversed ? segment.rightSlot() : segment.leftSlot());
    Step.Endpoint to = toEndpoint(reversed ? segment.leftSlot() : segment.rightSlot());
    if (!boundSlots.get(link.slot())
        && !to.bound()
        && context.allowsPushdown()
        && hasSingleKey(to.slot())
        && planKeyLookUp(to.slot())) {
      return;
    }
    if (to.bound() && context.allowsPushdown() && planEdgeKeyLookUp(segment)) {
      return;
    }
    List<Integer> otherEdgeSlots =
        matchedLinks.stream()
            .filter(
                other ->
                    other.labels().isEmpty()
                        || link.labels().isEmpty()
                        || !Collections.disjoint(other.labels(), link.labels()))
            .map(BoundClause.Link::slot)
            .toList();
    segments.remove(segment);
    matchedLinks.add(link);
    if (boundSlots.get(link.slot())) {
      Step.Endpoint right =
          new Step.Endpoint(
              segment.rightSlot(),
              boundSlots.get(segment.rightSlot()) || segment.rightSlot() == segment.leftSlot());
      pipeline.add(
          new Step.FollowBoundEdges(toEndpoint(segment.leftSlot()), link, right, otherEdgeSlots));
    } else if (link.hops() == null) {
      pipeline.add(planExpand(from, link, to, reversed, otherEdgeSlots));
    } else {
      pipeline.add(planPaths(from, segment, to, reversed, otherEdgeSlots));
    }
    boundSlots.set(segment.leftSlot());
    boundSlots.set(link.slot());
    boundSlots.set(segment.rightSlot());
  }

  /** Binds the segment's edge if its whole identity is known. Both of its ends must be bound. */
  private boolean planEdgeKeyLookUp(Segment segment) {
    BoundClause.Link link = segment.link();
    if (boundSlots.get(link.slot())
        || link.hops() != null
        || link.direction() == Direction.BOTH
        || link.labels().size() != 1
        || !hasSingleKey(link.slot())) {
      return false;
    }
    Term keys =
        requireNonNull(
            predicates.findCandidates(
                new Term.Property(new Term.Slot(link.slot()), DataMapping.KEY)));
    boolean isOut = link.direction() == Direction.OUT;
    pipeline.prepare(List.of(keys));
    pipeline.add(
        new Step.LookUpEdgeKey(
            link.slot(),
            isOut ? segment.leftSlot() : segment.rightSlot(),
            link.labels().iterator().next(),
            isOut ? segment.rightSlot() : segment.leftSlot(),
            keys));
    boundSlots.set(link.slot());
    return true;
  }

  private boolean hasSingleKey(int slot) {
    return predicates.findCandidates(new Term.Property(new Term.Slot(slot), DataMapping.KEY))
            instanceof Term.Operation keys
        && keys.operator() == Operator.LIST
        && keys.operands().size() == 1;
  }

  private Step.Endpoint toEndpoint(int slot) {
    return new Step.Endpoint(slot, boundSlots.get(slot));
  }

  private Step planExpand(
      Step.Endpoint from,
      BoundClause.Link link,
      Step.Endpoint to,
      boolean reversed,
      List<Integer> otherEdgeSlots) {
    List<PropertyPredicate> pushable = new ArrayList<>();
    Set<String> neighborLabels = Set.of();
    Step.EdgeLimit limit = null;
    int neighborPredicateCount = 0;
    if (context.allowsPushdown()) {
      pushable.addAll(predicates.findPushable(link.slot(), true));
      Term.LabelTest test = predicates.findLabelTest(to.slot());
      if (test != null) {
        neighborLabels = test.labels();
        predicates.remove(test);
      }
      // A neighbor's filter costs a round trip, so it is pushed only to make a limit possible.
      List<PropertyPredicate> onNeighbor = predicates.findPushable(to.slot(), false);
      boolean lastStep =
          segments.isEmpty()
              && vertexSlots.stream().allMatch(slot -> boundSlots.get(slot) || slot == to.slot());
      if (demand != null
          && lastStep
          && otherEdgeSlots.isEmpty()
          && (demand.edgeSlot() == null || demand.edgeSlot() == link.slot())
          && pushable.size() + onNeighbor.size() == predicates.getAll().size()) {
        pushable.addAll(onNeighbor);
        neighborPredicateCount = onNeighbor.size();
        limit = demand.limit();
      }
      pushable.forEach(predicate -> predicates.remove(predicate.original()));
      pipeline.prepare(pushable.stream().map(PropertyPredicate::value).toList());
    }
    EdgeAccess access =
        new EdgeAccess(
            reversed ? link.direction().reverse() : link.direction(),
            link.labels(),
            neighborLabels,
            context.selectProperties(link.slot()),
            List.of(link.slot()),
            to.slot(),
            pushable,
            List.of(),
            otherEdgeSlots,
            context.exposesNeighbor(link.slot(), to.slot()),
            to.bound() || context.rereadsNeighbor(link.slot(), to.slot(), neighborPredicateCount),
            context.allowsPartialVertices()
                ? context.selectNamedProperties(to.slot())
                : PropertySelection.ALL);
    return new Step.Expand(from, link.slot(), to, access, limit);
  }

  private Step planPaths(
      Step.Endpoint from,
      Segment segment,
      Step.Endpoint to,
      boolean reversed,
      List<Integer> otherEdgeSlots) {
    BoundClause.Link link = segment.link();
    BoundClause.Assignment path = segment.chain().path();
    List<Term> edgeLists = new ArrayList<>(List.of(new Term.Slot(link.slot())));
    if (path != null && segment.chain().links().size() == 1) {
      edgeLists.add(Terms.createCall("relationships", new Term.Slot(path.slot())));
    }
    List<Integer> edgeSlots = new ArrayList<>();
    List<PropertyPredicate> pushable = new ArrayList<>();
    List<Term> edgePredicates = new ArrayList<>();
    Condition.Relation timeOrder = null;
    for (Term predicate : context.allowsPushdown() ? predicates.getAll() : List.<Term>of()) {
      for (Term edgeList : edgeLists) {
        Condition.Relation order = Terms.parseTimeOrder(predicate, edgeList);
        if (order != null) {
          timeOrder = reversed ? PropertyPredicate.mirror(order) : order;
        }
      }
      if (predicate instanceof Term.Iteration all
          && all.kind() == Expression.IterationKind.ALL
          && edgeLists.contains(all.list())
          && isComputablePerEdge(all)) {
        List<Term> conjuncts = new ArrayList<>(all.predicate().getConjuncts());
        for (PropertyPredicate parsed :
            PendingPredicates.parsePushable(conjuncts, all.slot(), true, boundSlots)) {
          pushable.add(parsed);
          conjuncts.remove(parsed.original());
        }
        edgeSlots.add(all.slot());
        edgePredicates.addAll(conjuncts);
        predicates.remove(predicate);
      }
    }

    EdgeAccess access =
        new EdgeAccess(
            reversed ? link.direction().reverse() : link.direction(),
            link.labels(),
            Set.of(),
            context.selectProperties(link.slot()),
            edgeSlots,
            -1,
            pushable,
            edgePredicates,
            otherEdgeSlots,
            true,
            true,
            PropertySelection.ALL);
    Step.PathSearch search =
        new Step.PathSearch(access, requireNonNull(link.hops()), reversed, timeOrder);
    if (!segment.isShortest()) {
      return new Step.ExpandPaths(
          from, link.slot(), to, search, PathPattern.Selector.ALL, null, List.of());
    }
    boundSlots.set(link.slot());
    if (path != null) {
      boundSlots.set(path.slot());
    }
    List<Term> pathPredicates = predicates.removeReady(false);
    pathPredicates.forEach(predicate -> pipeline.planSubqueries(predicate, false));
    return new Step.ExpandPaths(
        from, link.slot(), to, search, segment.chain().selector(), path, pathPredicates);
  }

  private boolean isComputablePerEdge(Term.Iteration all) {
    BitSet visibleSlots = (BitSet) boundSlots.clone();
    visibleSlots.set(all.slot());
    return Terms.isComputable(all.predicate(), visibleSlots);
  }
}
