package io.raftgraph.cypher.execution;

import io.raftgraph.cypher.plan.Plan;
import io.raftgraph.cypher.plan.Step;
import java.util.ArrayList;
import java.util.List;

/** Compiles the steps of one plan into operators. */
final class StepCompiler {
  private final TermCompiler terms;

  StepCompiler(Plan plan) {
    terms = new TermCompiler(plan.inlineSubqueries(), this::compile);
  }

  Pipeline compile(List<Step> steps) {
    List<RowOperator> operators = new ArrayList<>();
    for (Step step : steps) {
      operators.add(compileStep(step));
    }
    return new Pipeline(operators);
  }

  private RowOperator compileStep(Step step) {
    return switch (step) {
      case Step.Scan scan ->
          AnchorOperators.createScan(scan, PushedPredicate.compileAll(scan.conditions(), terms));
      case Step.LookUpProperty lookUp ->
          RowOperators.createPerBatch(
              new PropertyLookUpOperator(
                  lookUp, PushedPredicate.compileAll(lookUp.conditions(), terms)));
      case Step.LookUpKeys lookUp ->
          AnchorOperators.createKeyLookUp(lookUp, terms.compile(lookUp.keys()));
      case Step.LookUpElementIds lookUp ->
          AnchorOperators.createElementIdLookUp(lookUp, terms.compile(lookUp.elementIds()));
      case Step.LookUpEdgeKey lookUp ->
          AnchorOperators.createEdgeKeyLookUp(lookUp, terms.compile(lookUp.keys()));
      case Step.RequireVertex require ->
          RowOperators.createFilter(
              List.of(
                  (slots, execution) ->
                      ExpandOperators.isLiveVertex(slots[require.slot()], execution)));
      case Step.Expand expand -> ExpandOperators.createExpand(expand, terms);
      case Step.ExpandPaths expand -> new PathOperator(expand, terms);
      case Step.FollowBoundEdges follow -> ExpandOperators.createBoundEdgeCheck(follow);
      case Step.CountEdges count -> ExpandOperators.createEdgeCount(count);
      case Step.Prefetch prefetch ->
          RowOperators.createPrefetch(prefetch.slots(), prefetch.properties());
      case Step.Filter filter -> RowOperators.createFilter(terms.compileAll(filter.predicates()));
      case Step.Assign assign -> RowOperators.createAssign(assign.assignments(), terms);
      case Step.Unwind unwind ->
          RowOperators.createUnwind(
              terms.compile(unwind.list()), unwind.list().getChildren().isEmpty(), unwind.slot());
      case Step.Aggregate aggregate -> new AggregateOperator(aggregate.grouping(), terms);
      case Step.Distinct distinct -> RowOperators.createDistinct(distinct.slots());
      case Step.Sort sort -> new SortOperator(sort, terms);
      case Step.Slice slice -> RowOperators.createSlice(new RowRange(slice, terms));
      case Step.Apply apply ->
          SubqueryOperators.createApply(compile(apply.steps()), apply.optional());
      case Step.EvaluateSubquery evaluate ->
          SubqueryOperators.createEvaluation(evaluate.subquery(), compile(evaluate.steps()));
      case Step.Union union ->
          SubqueryOperators.createUnion(union.branches().stream().map(this::compile).toList());
      case Step.Write write -> WriteOperators.createWrite(write, terms);
      case Step.Merge merge -> WriteOperators.createMerge(compile(merge.match()), merge, terms);
      case Step.CallWriting call -> WriteOperators.createCall(compile(call.steps()), call, terms);
    };
  }
}
