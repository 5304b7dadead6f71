package io.raftgraph.cypher.plan;

import io.raftgraph.cypher.ast.HopRange;
import io.raftgraph.cypher.ast.PathPattern;
import io.raftgraph.cypher.semantic.BoundClause;
import io.raftgraph.cypher.value.Direction;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes a plan for {@code EXPLAIN}: one line per step, in the order of execution. */
public final class PlanPrinter {
  private final Plan plan;
  private final List<String> lines = new ArrayList<>();

  private PlanPrinter(Plan plan) {
    this.plan = plan;
  }

  public static List<String> describePlan(Plan plan) {
    PlanPrinter printer = new PlanPrinter(plan);
    printer.addSteps(plan.steps(), "");
    new TreeMap<>(plan.inlineSubqueries())
        .forEach(
            (_, steps) -> {
              printer.lines.add("Once per evaluation");
              printer.addSteps(steps, "  ");
            });
    return List.copyOf(printer.lines);
  }

  private void addSteps(List<Step> steps, String indent) {
    for (Step step : steps) {
      lines.add(
          (indent + step.getClass().getSimpleName() + " " + describeStep(step)).stripTrailing());
      switch (step) {
        case Step.Apply apply -> addSteps(apply.steps(), indent + "  ");
        case Step.EvaluateSubquery evaluate -> addSteps(evaluate.steps(), indent + "  ");
        case Step.Merge merge -> addSteps(merge.match(), indent + "  ");
        case Step.CallWriting call -> addSteps(call.steps(), indent + "  ");
        case Step.Union union ->
            union
                .branches()
                .forEach(
                    branch -> {
                      lines.add(indent + "  Branch");
                      addSteps(branch, indent + "    ");
                    });
        default -> {}
      }
    }
  }

  private String describeStep(Step step) {
    return switch (step) {
      case Step.Scan scan ->
          describeVertex(scan.slot(), scan.label() == null ? Set.of() : Set.of(scan.label()))
              + describePushed(scan.conditions().stream().map(this::describePredicate));
      case Step.LookUpProperty lookUp ->
          describeVertex(lookUp.slot(), Set.of(lookUp.label()))
              + describePushed(lookUp.conditions().stream().map(this::describePredicate));
      case Step.LookUpKeys lookUp ->
          describeVertex(lookUp.slot(), lookUp.labels())
              + (lookUp.verify() ? "" : " without a read");
      case Step.LookUpElementIds lookUp -> getName(lookUp.slot());
      case Step.LookUpEdgeKey lookUp -> getName(lookUp.slot()) + ":" + lookUp.label();
      case Step.RequireVertex require -> getName(require.slot());
      case Step.Expand expand ->
          describeHop(
              expand.from(),
              expand.edgeSlot(),
              expand.access(),
              "",
              expand.to(),
              expand.limit() == null
                  ? Stream.empty()
                  : Stream.of(expand.limit().keepTies() ? "limit with ties" : "limit"));
      case Step.ExpandPaths expand -> {
        HopRange hops = expand.search().hops();
        yield (expand.selector() == PathPattern.Selector.ALL ? "" : expand.selector() + " ")
            + describeHop(
                expand.from(),
                expand.listSlot(),
                expand.search().access(),
                "*" + hops.min() + ".." + (hops.max() == HopRange.UNBOUNDED ? "" : hops.max()),
                expand.to(),
                Stream.ofNullable(expand.search().timeOrder()).map(order -> "time order " + order));
      }
      case Step.FollowBoundEdges follow -> getName(follow.link().slot());
      case Step.CountEdges count ->
          describeVertex(count.vertexSlot(), Set.of())
              + " "
              + count.direction()
              + describeLabels(count.labels());
      case Step.Prefetch prefetch -> describeSlots(prefetch.slots().stream());
      case Step.Filter filter ->
          "on "
              + describeSlots(
                  filter.predicates().stream()
                      .flatMap(predicate -> predicate.getInputSlots().stream().boxed()));
      case Step.Assign assign ->
          describeSlots(assign.assignments().stream().map(BoundClause.Assignment::slot));
      case Step.Unwind unwind -> getName(unwind.slot());
      case Step.Apply apply -> apply.optional() ? "optional" : "";
      case Step.EvaluateSubquery evaluate -> evaluate.subquery().kind().name();
      default -> "";
    };
  }

  private String describeHop(
      Step.Endpoint from,
      int edgeSlot,
      EdgeAccess access,
      String hops,
      Step.Endpoint to,
      Stream<String> otherPushed) {
    return describeVertex(from.slot(), Set.of())
        + (access.direction() == Direction.IN ? "<-[" : "-[")
        + getName(edgeSlot)
        + describeLabels(access.labels())
        + hops
        + (access.direction() == Direction.OUT ? "]->" : "]-")
        + describeVertex(to.slot(), access.neighborLabels())
        + describePushed(
            Stream.concat(
                Stream.concat(
                    to.bound() ? Stream.of("neighbor") : Stream.empty(),
                    access.pushable().stream().map(this::describePredicate)),
                otherPushed));
  }

  private static String describePushed(Stream<String> parts) {
    String joined = parts.collect(Collectors.joining(", "));
    return joined.isEmpty() ? "" : " pushing " + joined;
  }

  private String describePredicate(PropertyPredicate predicate) {
    return getName(predicate.slot()) + "." + predicate.property() + " " + predicate.relation();
  }

  private String describeVertex(int slot, Set<String> labels) {
    return "(" + getName(slot) + describeLabels(labels) + ")";
  }

  private static String describeLabels(Set<String> labels) {
    return labels.isEmpty() ? "" : ":" + String.join("|", labels);
  }

  private String describeSlots(Stream<Integer> slots) {
    return slots.distinct().map(this::getName).collect(Collectors.joining(", "));
  }

  private String getName(int slot) {
    return plan.statement().slotNames().getOrDefault(slot, "#" + slot).replace('\0', '#');
  }
}
