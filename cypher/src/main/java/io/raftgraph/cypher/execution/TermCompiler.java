package io.raftgraph.cypher.execution;

import static io.raftgraph.cypher.value.Null.NULL;

import io.raftgraph.cypher.ast.Expression;
import io.raftgraph.cypher.ast.Operator;
import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.function.ScalarFunction;
import io.raftgraph.cypher.plan.Step;
import io.raftgraph.cypher.plan.Terms;
import io.raftgraph.cypher.semantic.Term;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.GraphPath;
import io.raftgraph.cypher.value.Values;
import io.raftgraph.cypher.value.VertexId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Compiles terms into trees of closures. */
final class TermCompiler {
  private final Map<Integer, List<Step>> inlineSubqueries;
  private final Function<List<Step>, Pipeline> pipelineCompiler;

  TermCompiler(
      Map<Integer, List<Step>> inlineSubqueries, Function<List<Step>, Pipeline> pipelineCompiler) {
    this.inlineSubqueries = inlineSubqueries;
    this.pipelineCompiler = pipelineCompiler;
  }

  List<Evaluator> compileAll(Collection<Term> terms) {
    List<Evaluator> evaluators = new ArrayList<>();
    for (Term term : terms) {
      evaluators.add(compile(term));
    }
    return evaluators;
  }

  /**
   * The evaluator charges its intermediate values while it runs. Its caller charges a result that
   * it keeps.
   */
  Evaluator compile(Term term) {
    Evaluator evaluator = compileOperand(term);
    return !allocatesAnywhere(term)
        ? evaluator
        : (slots, execution) -> {
          long bytesBefore = execution.getBudget().getTemporaryBytes();
          try {
            return evaluator.evaluate(slots, execution);
          } finally {
            execution.getBudget().setTemporaryBytes(bytesBefore);
          }
        };
  }

  private List<Evaluator> compileOperands(Collection<Term> terms) {
    List<Evaluator> evaluators = new ArrayList<>();
    for (Term term : terms) {
      evaluators.add(compileOperand(term));
    }
    return evaluators;
  }

  /**
   * A new value replaces its operands among the temporary bytes, which also checks its size and
   * depth.
   */
  private Evaluator compileOperand(Term term) {
    Evaluator evaluator = compileUncharged(term);
    return !allocates(term)
        ? evaluator
        : (slots, execution) -> {
          Budget budget = execution.getBudget();
          long bytesBefore = budget.getTemporaryBytes();
          Object value = evaluator.evaluate(slots, execution);
          budget.setTemporaryBytes(bytesBefore + budget.estimateBytes(value));
          return value;
        };
  }

  private static boolean allocates(Term term) {
    return switch (term) {
      case Term.Constant _, Term.Parameter _, Term.Slot _, Term.Property _, Term.LabelTest _ ->
          false;
      case Term.Operation operation ->
          Set.of(Operator.ADD, Operator.LIST, Operator.SLICE).contains(operation.operator());
      default -> true;
    };
  }

  private static boolean allocatesAnywhere(Term term) {
    for (Term child : term.getChildren()) {
      if (allocatesAnywhere(child)) {
        return true;
      }
    }
    return allocates(term);
  }

  private Evaluator compileUncharged(Term term) {
    return switch (term) {
      case Term.Constant(Object value) -> (_, _) -> value;
      case Term.Parameter(String name) -> (_, execution) -> execution.getParameter(name);
      case Term.Slot(int index) -> (slots, _) -> slots[index];
      case Term.Property(Term subjectTerm, String name) -> {
        Evaluator subject = compileOperand(subjectTerm);
        yield (slots, execution) ->
            Operations.getProperty(subject.evaluate(slots, execution), name, execution);
      }
      case Term.LabelTest(Term subjectTerm, Set<String> labels) -> {
        Evaluator subject = compileOperand(subjectTerm);
        yield (slots, execution) ->
            Operations.testLabel(subject.evaluate(slots, execution), labels);
      }
      case Term.Operation operation ->
          Operations.compile(operation.operator(), compileOperands(operation.operands()));
      case Term.MapOf map -> compileMap(map);
      case Term.Call(ScalarFunction function, List<Term> argumentTerms) -> {
        List<Evaluator> arguments = compileOperands(argumentTerms);
        yield (slots, execution) ->
            function.call(Evaluator.evaluateAll(arguments, slots, execution), execution);
      }
      case Term.Iteration iteration -> compileIteration(iteration);
      case Term.Reduce reduce -> compileReduce(reduce);
      case Term.Subquery subquery -> compileSubquery(subquery.resultSlot());
      case Term.PathOf path -> compilePath(path);
    };
  }

  private Evaluator compileMap(Term.MapOf map) {
    Evaluator base = compileOperand(map.base());
    List<String> names = List.copyOf(map.entries().keySet());
    List<Evaluator> values = compileOperands(map.entries().values());
    return (slots, execution) -> {
      Object baseValue = base.evaluate(slots, execution);
      if (baseValue == NULL) {
        return NULL;
      }
      Map<String, Object> entries = new LinkedHashMap<>(Values.asMap(baseValue));
      for (int i = 0; i < names.size(); i++) {
        entries.put(names.get(i), values.get(i).evaluate(slots, execution));
      }
      return entries;
    };
  }

  /**
   * Evaluates the list of a loop, and reads its vertices in batches if {@code body} needs their
   * properties.
   */
  private Evaluator compileLoopList(Term listTerm, int slot, Term body) {
    Evaluator list = compileOperand(listTerm);
    BitSet propertyReads = new BitSet();
    Terms.collectPropertyReads(body, propertyReads);
    if (!propertyReads.get(slot)) {
      return list;
    }
    return (slots, execution) -> {
      Object value = list.evaluate(slots, execution);
      if (value instanceof List<?> elements) {
        execution.prefetchVertices(elements);
      }
      return value;
    };
  }

  private Evaluator compileIteration(Term.Iteration iteration) {
    Evaluator list = compileLoopList(iteration.list(), iteration.slot(), iteration);
    Evaluator predicate = compile(iteration.predicate());
    Evaluator projection = compile(iteration.projection());
    return (slots, execution) -> {
      Object elements = list.evaluate(slots, execution);
      if (elements == NULL) {
        return NULL;
      }
      Object result =
          iteration.kind() == Expression.IterationKind.LIST
              ? project(
                  Values.asList(elements),
                  iteration.slot(),
                  predicate,
                  projection,
                  slots,
                  execution)
              : quantify(iteration, Values.asList(elements), predicate, slots, execution);
      slots[iteration.slot()] = NULL;
      return result;
    };
  }

  private static Object project(
      List<Object> elements,
      int slot,
      Evaluator predicate,
      Evaluator projection,
      Object[] slots,
      Execution execution) {
    List<Object> results = new ArrayList<>();
    Budget budget = execution.getBudget();
    for (Object element : elements) {
      budget.countSteps(1);
      slots[slot] = element;
      if (Values.isTrue(predicate.evaluate(slots, execution))) {
        results.add(projection.evaluate(slots, execution));
        budget.setTemporaryBytes(
            budget.getTemporaryBytes() + budget.estimateElementBytes(results.getLast()));
      }
    }
    return results;
  }

  private static Object quantify(
      Term.Iteration quantifier,
      List<Object> elements,
      Evaluator predicate,
      Object[] slots,
      Execution execution) {
    Expression.IterationKind kind = quantifier.kind();
    // A witness is a false element for all(), and a true one for the others.
    int witnessCount = 0;
    boolean unknown = false;
    for (Object element : elements) {
      execution.getBudget().countSteps(1);
      slots[quantifier.slot()] = element;
      Object value = predicate.evaluate(slots, execution);
      if (value == NULL) {
        unknown = true;
      } else if (Values.isTrue(value) != (kind == Expression.IterationKind.ALL)) {
        witnessCount++;
        if (kind != Expression.IterationKind.SINGLE || witnessCount > 1) {
          return kind == Expression.IterationKind.ANY;
        }
      }
    }
    return unknown
        ? NULL
        : kind == Expression.IterationKind.SINGLE
            ? witnessCount == 1
            : kind != Expression.IterationKind.ANY;
  }

  private Evaluator compileReduce(Term.Reduce reduce) {
    Evaluator initial = compileOperand(reduce.initial());
    Evaluator list = compileLoopList(reduce.list(), reduce.slot(), reduce.step());
    Evaluator step = compile(reduce.step());
    return (slots, execution) -> {
      Object elements = list.evaluate(slots, execution);
      if (elements == NULL) {
        return NULL;
      }
      long bytesBefore = execution.getBudget().getTemporaryBytes();
      Object accumulator = initial.evaluate(slots, execution);
      for (Object element : Values.asList(elements)) {
        execution.getBudget().countSteps(1);
        slots[reduce.accumulatorSlot()] = accumulator;
        slots[reduce.slot()] = element;
        accumulator = step.evaluate(slots, execution);
        execution
            .getBudget()
            .setTemporaryBytes(bytesBefore + execution.getBudget().estimateBytes(accumulator));
      }
      slots[reduce.accumulatorSlot()] = NULL;
      slots[reduce.slot()] = NULL;
      return accumulator;
    };
  }

  private Evaluator compileSubquery(int resultSlot) {
    List<Step> steps = inlineSubqueries.get(resultSlot);
    if (steps == null) {
      return (slots, _) -> slots[resultSlot];
    }
    Pipeline pipeline = pipelineCompiler.apply(steps);
    return (slots, execution) -> {
      pipeline.run(
          execution,
          List.of(new Row(slots, 0)),
          row -> slots[resultSlot] = row.slots()[resultSlot]);
      return slots[resultSlot];
    };
  }

  private Evaluator compilePath(Term.PathOf path) {
    Evaluator start = compileOperand(path.start());
    List<Evaluator> segments = compileOperands(path.segments());
    return (slots, execution) -> {
      List<Edge> edges = new ArrayList<>();
      for (Evaluator segment : segments) {
        edges.addAll(Operations.toEdges(segment.evaluate(slots, execution)));
      }
      return GraphPath.of((VertexId) start.evaluate(slots, execution), edges);
    };
  }
}
