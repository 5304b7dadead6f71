package io.raftgraph.cypher.plan;

import io.raftgraph.cypher.ast.Operator;
import io.raftgraph.cypher.graph.IndexedProperty;
import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.semantic.BoundClause;
import io.raftgraph.cypher.semantic.Term;
import io.raftgraph.cypher.value.StaticType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Collects the steps of one pipeline, and adds those that prepare the terms of each. */
final class PipelineBuilder {
  /** What all pipelines of a statement share. */
  interface StatementContext {
    StaticType getSlotType(int slot);

    boolean hasIndex(IndexedProperty target);

    PropertySelection selectProperties(int edgeSlot);

    /** Returns the properties that the statement reads as {@code slot.name}. */
    PropertySelection selectNamedProperties(int slot);

    /** Returns whether an expression can tell which vertex the edge leads to. */
    boolean exposesNeighbor(int edgeSlot, int neighborSlot);

    /**
     * Returns whether more than {@code predicateCount} terms may read the neighbor's properties.
     */
    boolean rereadsNeighbor(int edgeSlot, int neighborSlot, int predicateCount);

    /** Returns false if the statement will probably need its vertices whole. */
    boolean allowsPartialVertices();

    /** Records that a term reads all properties of the value in {@code slot}. */
    void addWholeRead(int slot);

    /** Plans a subquery, as a step that assigns its result slot. */
    Step planSubquery(Term.Subquery subquery, BitSet boundSlots);

    void planInlineSubquery(Term.Subquery subquery, BitSet boundSlots);

    void countStep(Step step);

    void addNotification(Notification notification);

    boolean allowsPushdown();
  }

  private final StatementContext context;
  private final List<Step> steps = new ArrayList<>();
  private final BitSet boundSlots;

  /** The vertices that were read since the last step that holds many rows. */
  private final BitSet fetchedSlots = new BitSet();

  private final BitSet partlyFetchedSlots = new BitSet();

  PipelineBuilder(StatementContext context, BitSet boundSlots) {
    this.context = context;
    this.boundSlots = (BitSet) boundSlots.clone();
  }

  List<Step> getSteps() {
    return steps;
  }

  /** Returns the live set of the slots that are assigned after the steps so far. */
  BitSet getBoundSlots() {
    return boundSlots;
  }

  void add(Step step) {
    if (step instanceof Step.Write write
        && !steps.isEmpty()
        && steps.getLast() instanceof Step.Write previous) {
      previous.clauses().addAll(write.clauses());
      return;
    }
    context.countStep(step);
    steps.add(step);
    switch (step) {
      case Step.Sort _, Step.Aggregate _ -> fetchedSlots.clear();
      case Step.Scan scan -> fetchedSlots.set(scan.slot());
      case Step.LookUpProperty lookUp -> fetchedSlots.set(lookUp.slot());
      case Step.LookUpKeys lookUp -> fetchedSlots.set(lookUp.slot(), lookUp.verify());
      default -> {}
    }
  }

  void addFilter(List<Term> predicates) {
    // A subquery runs only for the rows that the other predicates accept.
    for (boolean deterministic : new boolean[] {true, false}) {
      List<Term> partition =
          predicates.stream()
              .filter(predicate -> predicate.isDeterministic() == deterministic)
              .toList();
      if (!partition.isEmpty()) {
        prepare(partition);
        add(new Step.Filter(partition));
      }
    }
  }

  void addAssignments(List<BoundClause.Assignment> assignments) {
    List<BoundClause.Assignment> computed =
        assignments.stream()
            .filter(assignment -> !assignment.value().equals(new Term.Slot(assignment.slot())))
            .toList();
    if (!computed.isEmpty()) {
      prepare(computed.stream().map(BoundClause.Assignment::value).toList());
      add(new Step.Assign(computed));
      computed.forEach(assignment -> boundSlots.set(assignment.slot()));
    }
  }

  /** Adds the steps that read, in batches, what {@code terms} need from the graph. */
  void prepare(List<Term> terms) {
    BitSet namedSlots = new BitSet();
    BitSet slots = new BitSet();
    for (Term term : terms) {
      planSubqueries(term, true);
      Terms.collectPropertyReads(term, namedSlots, slots);
    }
    slots.stream().forEach(context::addWholeRead);
    if (!context.allowsPartialVertices()) {
      slots.or(namedSlots);
    }
    prefetch(slots);
    for (int slot : listUnfetched(namedSlots)) {
      if (!partlyFetchedSlots.get(slot)) {
        add(new Step.Prefetch(List.of(slot), context.selectNamedProperties(slot)));
        partlyFetchedSlots.set(slot);
      }
    }
  }

  void prefetch(BitSet slots) {
    List<Integer> missing = listUnfetched(slots);
    if (!missing.isEmpty()) {
      add(new Step.Prefetch(missing, PropertySelection.ALL));
      missing.forEach(fetchedSlots::set);
    }
  }

  private List<Integer> listUnfetched(BitSet slots) {
    return slots.stream()
        .filter(
            slot ->
                boundSlots.get(slot)
                    && !fetchedSlots.get(slot)
                    && context.getSlotType(slot).mayBe(StaticType.VERTEX))
        .boxed()
        .toList();
  }

  /**
   * A subquery is computed ahead if {@code hoist}, unless it is in a loop or a {@code CASE} guards
   * it.
   */
  void planSubqueries(Term term, boolean hoist) {
    if (term instanceof Term.Subquery subquery) {
      BitSet visibleSlots = subquery.getInputSlots();
      if (hoist) {
        add(context.planSubquery(subquery, visibleSlots));
      } else {
        context.planInlineSubquery(subquery, visibleSlots);
      }
      return;
    }
    boolean conditional =
        term instanceof Term.Iteration
            || term instanceof Term.Reduce
            || (term instanceof Term.Operation operation
                && (operation.operator() == Operator.CASE
                    || operation.operator() == Operator.SIMPLE_CASE
                    || operation.operator() == Operator.COALESCE));
    List<Term> children = term.getChildren();
    for (int i = 0; i < children.size(); i++) {
      planSubqueries(children.get(i), hoist && (i == 0 || !conditional));
    }
  }
}
