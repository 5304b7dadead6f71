package io.raftgraph.cypher.plan;

import io.raftgraph.cypher.ast.Expression;
import io.raftgraph.cypher.ast.HopRange;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.error.Position;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.graph.IndexedProperty;
import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.semantic.BoundClause;
import io.raftgraph.cypher.semantic.BoundQuery;
import io.raftgraph.cypher.semantic.BoundStatement;
import io.raftgraph.cypher.semantic.Term;
import io.raftgraph.cypher.semantic.Update;
import io.raftgraph.cypher.transaction.VertexUsage;
import io.raftgraph.cypher.transaction.WriteTargets;
import io.raftgraph.cypher.value.Direction;
import io.raftgraph.cypher.value.StaticType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans one statement, clause by clause. It uses no statistics, so a plan depends only on the text
 * and on the declared indexes.
 */
public final class Planner implements PipelineBuilder.StatementContext {
  /** Steps call each other recursively, so their number bounds the stack. */
  private static final int MAX_STEP_COUNT = 400;

  private static final int HOPS_PER_STEP = 2;
  private static final Term ZERO = new Term.Constant(0L);
  private static final Term UNLIMITED = new Term.Constant(Long.MAX_VALUE);

  private final BoundStatement statement;
  private final boolean pushdown;
  private final Set<IndexedProperty> indexes;
  private final Map<Integer, List<Step>> inlineSubqueries = new HashMap<>();
  private final Set<Notification> notifications = new TreeSet<>();
  private final Set<Term> vertexTargets = new HashSet<>();

  /** The values that projections assign to each slot. Each branch of a union has its own. */
  private final Map<Integer, Set<Term>> projectedValues = new HashMap<>();

  private int stepCount;
  private boolean hasBatches;
  private boolean readsWholeVertices;

  /** A scan can reach each vertex through every variable, and runs long enough for it to change. */
  private boolean readsAllNames;

  /** The steps that produce vertices or hold rows. */
  private int revisitingStepCount;

  private boolean changesEdges;
  private boolean detachesVertices;

  private Planner(BoundStatement statement, boolean pushdown, Set<IndexedProperty> indexes) {
    this.indexes = indexes;
    this.statement = statement;
    this.pushdown = pushdown;
  }

  /** Without {@code pushdown}, the plan only scans, expands and filters; tests compare the two. */
  public static Plan createPlan(
      BoundStatement statement, boolean pushdown, Set<IndexedProperty> indexes) {
    Planner planner = new Planner(statement, pushdown, indexes);
    List<Step> steps = planner.planStatement();
    boolean readsWhole = planner.readsWholeVertices;
    boolean isScanning = planner.notifications.contains(Notification.UNANCHORED_SCAN);
    if (readsWhole || isScanning) {
      // Two reads of one vertex could return different states, so the first must serve all uses.
      planner = new Planner(statement, pushdown, indexes);
      planner.readsWholeVertices = readsWhole;
      planner.readsAllNames = isScanning;
      steps = planner.planStatement();
    }
    return new Plan(
        statement,
        steps,
        planner.inlineSubqueries,
        planner.notifications,
        planner.createWriteTargets(),
        new VertexUsage(
            planner.listVertexPropertyNames(),
            !planner.allowsPartialVertices(),
            planner.revisitingStepCount > 1));
  }

  private Set<String> listVertexPropertyNames() {
    Set<String> names = new TreeSet<>();
    statement
        .propertyNamesBySlot()
        .forEach(
            (slot, slotNames) -> {
              if (getSlotType(slot).mayBe(StaticType.VERTEX)) {
                names.addAll(slotNames);
              }
            });
    return names;
  }

  private WriteTargets createWriteTargets() {
    return new WriteTargets(
        !vertexTargets.isEmpty(),
        changesEdges,
        detachesVertices,
        vertexTargets.stream().map(this::listAliases).toList(),
        hasBatches);
  }

  /** Returns the slot of {@code term}, if any, and those from which projections have copied it. */
  private List<Integer> listAliases(Term term) {
    List<Integer> slots = new ArrayList<>();
    Set<Term> values = Set.of(term);
    while (values.size() == 1
        && values.iterator().next() instanceof Term.Slot slot
        && !slots.contains(slot.index())) {
      slots.add(slot.index());
      values = projectedValues.getOrDefault(slot.index(), Set.of());
    }
    return slots;
  }

  private void addProjectedValues(List<BoundClause.Assignment> assignments) {
    for (BoundClause.Assignment assignment : assignments) {
      if (!assignment.value().equals(new Term.Slot(assignment.slot()))) {
        projectedValues
            .computeIfAbsent(assignment.slot(), _ -> new HashSet<>())
            .add(assignment.value());
      }
    }
  }

  private List<Step> planStatement() {
    return statement.command() != null
        ? List.of()
        : planQuery(statement.query(), new BitSet(), List.of());
  }

  @Override
  public void addWholeRead(int slot) {
    readsWholeVertices |= getSlotType(slot).isAlways(StaticType.VERTEX);
  }

  @Override
  public boolean hasIndex(IndexedProperty target) {
    return indexes.contains(target);
  }

  /** Each branch continues with {@code suffix}. */
  private List<Step> planQuery(BoundQuery query, BitSet boundSlots, List<BoundClause> suffix) {
    List<List<Step>> branches = new ArrayList<>();
    for (List<BoundClause> branch : query.branches()) {
      List<BoundClause> clauses = Stream.concat(branch.stream(), suffix.stream()).toList();
      PipelineBuilder pipeline = new PipelineBuilder(this, boundSlots);
      for (int i = 0; i < clauses.size(); i++) {
        planClause(clauses.get(i), clauses.subList(i + 1, clauses.size()), pipeline);
      }
      branches.add(pipeline.getSteps());
    }
    if (branches.size() == 1) {
      return branches.getFirst();
    }
    Step union = new Step.Union(branches);
    countStep(union);
    return query.distinct()
        ? List.of(union, new Step.Distinct(query.getColumnSlots()))
        : List.of(union);
  }

  private void planClause(
      BoundClause clause, List<BoundClause> laterClauses, PipelineBuilder pipeline) {
    BoundClause next = laterClauses.isEmpty() ? null : laterClauses.getFirst();
    BitSet boundSlots = pipeline.getBoundSlots();
    switch (clause) {
      case BoundClause.Match match when match.optional() ->
          pipeline.add(new Step.Apply(planNestedMatch(match, next, pipeline), true));
      case BoundClause.Match match ->
          new MatchPlanner(this, pipeline, match, findRowDemand(next)).plan();
      case BoundClause.Unwind unwind -> {
        pipeline.prepare(List.of(unwind.list()));
        pipeline.add(new Step.Unwind(unwind.list(), unwind.slot()));
        boundSlots.set(unwind.slot());
      }
      case BoundClause.Projection projection -> planProjection(projection, pipeline);
      case BoundClause.Call call -> {
        List<Step> steps = planQuery(call.query(), boundSlots, List.of());
        if (call.batchSize() != null) {
          hasBatches = true;
          pipeline.planSubqueries(call.batchSize(), false);
        }
        boolean returnsRows = !call.query().columns().isEmpty();
        pipeline.add(
            call.query().writes()
                ? new Step.CallWriting(
                    steps,
                    returnsRows,
                    returnsRows && laterClauses.stream().anyMatch(Planner::isWriting),
                    call.batchSize())
                : new Step.Apply(steps, false));
        call.query().getColumnSlots().forEach(boundSlots::set);
      }
      case BoundClause.Write write -> {
        prepareUpdates(write.updates(), pipeline);
        pipeline.add(new Step.Write(new ArrayList<>(List.of(write.updates()))));
        write.updates().forEach(update -> markAssigned(update, boundSlots));
      }
      case BoundClause.Merge merge -> {
        prepareUpdates(
            Stream.of(merge.creation(), merge.onCreate(), merge.onMatch())
                .flatMap(List::stream)
                .toList(),
            pipeline);
        changesEdges |= merge.creation().stream().anyMatch(Update.CreateEdge.class::isInstance);
        List<Step> match = planNestedMatch(merge.match(), null, pipeline);
        if (match.stream()
            .anyMatch(step -> step instanceof Step.Scan || step instanceof Step.LookUpProperty)) {
          addNotification(Notification.KEYLESS_MERGE);
        }
        pipeline.add(new Step.Merge(match, merge));
      }
    }
  }

  private static boolean isWriting(BoundClause clause) {
    return clause instanceof BoundClause.Write
        || clause instanceof BoundClause.Merge
        || (clause instanceof BoundClause.Call call && call.query().writes());
  }

  private List<Step> planNestedMatch(
      BoundClause.Match match, @Nullable BoundClause next, PipelineBuilder outer) {
    PipelineBuilder inner = new PipelineBuilder(this, outer.getBoundSlots());
    new MatchPlanner(this, inner, match, findRowDemand(next)).plan();
    outer.getBoundSlots().or(inner.getBoundSlots());
    return inner.getSteps();
  }

  /** An update sees the updates before it, so its subqueries are not computed ahead. */
  private void prepareUpdates(List<Update> updates, PipelineBuilder pipeline) {
    BitSet slots = new BitSet();
    for (Update update : updates) {
      List<Term> terms =
          switch (update) {
            case Update.CreateVertex create -> List.of(create.properties());
            case Update.CreateEdge create -> List.of(create.properties());
            case Update.SetProperties set -> List.of(set.target(), set.properties());
            case Update.Delete delete -> List.of(delete.target());
            case Update.AssignPath _ -> List.of();
          };
      addWriteTarget(update);
      for (Term term : terms) {
        pipeline.planSubqueries(term, false);
        Terms.collectPropertyReads(term, slots);
        if (term instanceof Term.Slot slot) {
          slots.set(slot.index());
        }
      }
    }
    pipeline.prefetch(slots);
  }

  private void addWriteTarget(Update update) {
    switch (update) {
      case Update.SetProperties set -> addWriteTarget(set.target());
      case Update.Delete delete -> {
        addWriteTarget(delete.target());
        changesEdges |= delete.detach();
        detachesVertices |= delete.detach();
      }
      // A key that the statement gives may be that of an edge which it has read.
      case Update.CreateEdge create ->
          changesEdges |=
              create.properties() instanceof Term.MapOf map
                  ? map.entries().containsKey(DataMapping.KEY)
                  : !(create.properties() instanceof Term.Constant);
      case Update.CreateVertex _, Update.AssignPath _ -> {}
    }
  }

  private void addWriteTarget(Term target) {
    StaticType type = target instanceof Term.Slot slot ? getSlotType(slot.index()) : StaticType.ANY;
    if (!type.isAlways(StaticType.EDGE)) {
      vertexTargets.add(target);
    }
    changesEdges |= !type.isAlways(StaticType.VERTEX);
  }

  private static void markAssigned(Update update, BitSet boundSlots) {
    switch (update) {
      case Update.CreateVertex create -> boundSlots.set(create.slot());
      case Update.CreateEdge create -> boundSlots.set(create.slot());
      case Update.AssignPath assign -> boundSlots.set(assign.path().slot());
      case Update.SetProperties _, Update.Delete _ -> {}
    }
  }

  private void planProjection(BoundClause.Projection projection, PipelineBuilder pipeline) {
    BoundClause.Grouping grouping = projection.grouping();
    if (grouping != null) {
      addProjectedValues(grouping.keys());
      pipeline.addAssignments(grouping.keys());
      pipeline.prepare(
          grouping.aggregates().stream()
              .flatMap(aggregate -> aggregate.arguments().stream())
              .toList());
      pipeline.add(new Step.Aggregate(grouping));
      grouping.aggregates().forEach(aggregate -> pipeline.getBoundSlots().set(aggregate.slot()));
    }
    addProjectedValues(projection.assignments());
    pipeline.addAssignments(projection.assignments());
    if (projection.distinctSlots() != null) {
      pipeline.add(new Step.Distinct(projection.distinctSlots()));
    }
    if (!projection.order().isEmpty()) {
      pipeline.prepare(projection.order().stream().map(BoundClause.SortKey::value).toList());
      pipeline.add(new Step.Sort(projection.order(), toSlice(projection)));
    }
    if (projection.skip() != null || projection.limit() != null) {
      pipeline.add(toSlice(projection));
    }
    pipeline.addFilter(projection.predicates());
  }

  private static Step.Slice toSlice(BoundClause.Projection projection) {
    return new Step.Slice(
        Objects.requireNonNullElse(projection.skip(), ZERO),
        Objects.requireNonNullElse(projection.limit(), UNLIMITED));
  }

  /**
   * Returns the rows that {@code next} needs, if they are the first, or those with the newest
   * edges.
   */
  private static MatchPlanner.@Nullable RowDemand findRowDemand(@Nullable BoundClause next) {
    if (!(next instanceof BoundClause.Projection projection)
        || projection.limit() == null
        || projection.grouping() != null
        || projection.distinctSlots() != null) {
      return null;
    }
    Step.EdgeLimit limit = new Step.EdgeLimit(toSlice(projection), projection.order().size() > 1);
    if (projection.order().isEmpty()) {
      return new MatchPlanner.RowDemand(limit, null);
    }
    BoundClause.SortKey key = projection.order().getFirst();
    Term value =
        projection.assignments().stream()
            .filter(assignment -> key.value().equals(new Term.Slot(assignment.slot())))
            .map(BoundClause.Assignment::value)
            .findFirst()
            .orElse(key.value());
    return key.descending()
            && value instanceof Term.Property property
            && property.name().equals(DataMapping.TIMESTAMP)
            && property.subject() instanceof Term.Slot edge
        ? new MatchPlanner.RowDemand(limit, edge.index())
        : null;
  }

  @Override
  public Step planSubquery(Term.Subquery subquery, BitSet boundSlots) {
    List<BoundClause> suffix =
        subquery.kind() == Expression.SubqueryKind.EXISTS
            ? List.of(
                new BoundClause.Projection(
                    null, List.of(), null, List.of(), null, new Term.Constant(1L), List.of()))
            : List.of();
    List<Step> steps = planQuery(subquery.query(), boundSlots, suffix);
    if (pushdown
        && subquery.kind() == Expression.SubqueryKind.COUNT
        && steps.size() == 2
        && steps.getFirst() instanceof Step.RequireVertex
        && steps.getLast() instanceof Step.Expand expand
        && !expand.to().bound()) {
      EdgeAccess access = expand.access();
      if (access.direction() != Direction.BOTH
          && access.neighborLabels().isEmpty()
          && access.pushable().isEmpty()) {
        return new Step.CountEdges(
            expand.from().slot(), access.direction(), access.labels(), subquery.resultSlot());
      }
    }
    return new Step.EvaluateSubquery(subquery, steps);
  }

  @Override
  public void planInlineSubquery(Term.Subquery subquery, BitSet boundSlots) {
    inlineSubqueries.put(subquery.resultSlot(), List.of(planSubquery(subquery, boundSlots)));
  }

  @Override
  public void countStep(Step step) {
    boolean isPerRow =
        step instanceof Step.Filter
            || step instanceof Step.Assign
            || step instanceof Step.Prefetch
            || step instanceof Step.Slice;
    revisitingStepCount += isPerRow ? 0 : 1;
    stepCount +=
        step instanceof Step.ExpandPaths expand
            ? 1 + Math.min(expand.search().hops().max(), HopRange.MAX_HOPS) / HOPS_PER_STEP
            : 1;
    if (stepCount > MAX_STEP_COUNT) {
      throw new CypherException(
          ErrorKind.STATEMENT_TOO_COMPLEX,
          "The statement's plan has more than " + MAX_STEP_COUNT + " steps",
          new Position(1, 1, 0));
    }
  }

  @Override
  public boolean exposesNeighbor(int edgeSlot, int neighborSlot) {
    return statement.valueSlots().contains(edgeSlot)
        || statement.valueSlots().contains(neighborSlot)
        || statement.propertyNamesBySlot().containsKey(neighborSlot);
  }

  @Override
  public boolean rereadsNeighbor(int edgeSlot, int neighborSlot, int predicateCount) {
    return statement.valueSlots().contains(edgeSlot)
        || statement.valueSlots().contains(neighborSlot)
        || statement.propertyReferenceCounts().getOrDefault(neighborSlot, 0) > predicateCount;
  }

  @Override
  public StaticType getSlotType(int slot) {
    return statement.slotTypes().get(slot);
  }

  @Override
  public PropertySelection selectNamedProperties(int slot) {
    return new PropertySelection(
        false,
        readsAllNames
            ? listVertexPropertyNames()
            : statement.propertyNamesBySlot().getOrDefault(slot, Set.of()));
  }

  @Override
  public boolean allowsPartialVertices() {
    return pushdown
        && !readsWholeVertices
        && !statement.query().writes()
        && statement.query().getColumnSlots().stream()
            .map(this::getSlotType)
            .map(type -> type.isAlways(StaticType.LIST) ? type.getElementType() : type)
            .noneMatch(type -> type.isAlways(StaticType.VERTEX) || type.isAlways(StaticType.PATH));
  }

  @Override
  public PropertySelection selectProperties(int edgeSlot) {
    Set<String> names = statement.propertyNamesBySlot().getOrDefault(edgeSlot, Set.of());
    // An update keeps the other properties of the edge that it has read.
    return !pushdown
            || statement.valueSlots().contains(edgeSlot)
            || (!names.isEmpty() && statement.query().writes())
        ? PropertySelection.ALL
        : new PropertySelection(false, names);
  }

  @Override
  public void addNotification(Notification notification) {
    notifications.add(notification);
  }

  @Override
  public boolean allowsPushdown() {
    return pushdown;
  }
}
