package io.raftgraph.cypher.semantic;

import static io.raftgraph.cypher.value.Null.NULL;
import static java.util.Objects.requireNonNull;

import io.raftgraph.cypher.ast.Clause;
import io.raftgraph.cypher.ast.Expression;
import io.raftgraph.cypher.ast.Labels;
import io.raftgraph.cypher.ast.Operator;
import io.raftgraph.cypher.ast.PathPattern;
import io.raftgraph.cypher.ast.Query;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.error.Position;
import io.raftgraph.cypher.function.AggregateFunction;
import io.raftgraph.cypher.function.FunctionRegistry;
import io.raftgraph.cypher.function.ScalarFunction;
import io.raftgraph.cypher.function.Signature;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.value.StaticType;
import io.raftgraph.cypher.value.ValueType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks expressions and resolves their names. */
final class ExpressionBinder {
  private static final Signature COALESCE_SIGNATURE =
      new Signature(
          List.of(StaticType.ANY),
          1,
          Integer.MAX_VALUE,
          types -> types.stream().reduce(StaticType.NULL, StaticType::or));
  private static final Term EMPTY_MAP = new Term.Constant(Map.of());
  private static final StaticType HAS_PROPERTIES = StaticType.ELEMENT.or(StaticType.MAP);

  private final Symbols symbols;
  private final BiFunction<Query, Scope, BoundQuery> subqueryBinder;

  ExpressionBinder(Symbols symbols, BiFunction<Query, Scope, BoundQuery> subqueryBinder) {
    this.symbols = symbols;
    this.subqueryBinder = subqueryBinder;
  }

  /**
   * Binds {@code expression} where {@code expected} is needed. A pattern may stand for a boolean.
   */
  TypedTerm bind(Expression expression, StaticType expected, Scope scope) {
    TypedTerm bound =
        expression instanceof Expression.PatternPredicate predicate
                && expected.equals(StaticType.BOOLEAN)
            ? bindPatternPredicate(predicate.pattern(), scope)
            : bind(expression, scope);
    bound.require(expected, expression.position());
    return bound;
  }

  /** Returns the conjuncts of {@code where}. */
  List<Term> bindWhere(@Nullable Expression where, Scope scope) {
    return where == null ? List.of() : bind(where, StaticType.BOOLEAN, scope).term().getConjuncts();
  }

  TypedTerm bind(Expression expression, Scope scope) {
    Integer computedSlot = scope.findComputedSlot(expression);
    if (computedSlot != null) {
      return symbols.referenceSlot(computedSlot);
    }
    return switch (expression) {
      case Expression.Literal literal ->
          new TypedTerm(
              new Term.Constant(literal.value()), StaticType.of(ValueType.of(literal.value())));
      case Expression.Parameter parameter ->
          new TypedTerm(symbols.referenceParameter(parameter.name()), StaticType.ANY);
      case Expression.Variable variable -> symbols.referenceSlot(scope.getSlot(variable));
      case Expression.Property property -> bindProperty(property, scope);
      case Expression.LabelTest test -> {
        TypedTerm subject = bind(test.subject(), StaticType.ELEMENT, scope);
        symbols.referenceLabels(subject.type(), test.labels().names());
        yield new TypedTerm(createLabelTest(subject.term(), test.labels()), StaticType.BOOLEAN);
      }
      case Expression.Operation operation -> bindOperation(operation, scope);
      case Expression.MapLiteral map -> bindMap(EMPTY_MAP, map, scope);
      case Expression.MapProjection projection -> bindMapProjection(projection, scope);
      case Expression.FunctionCall call -> bindCall(call, scope);
      case Expression.Iteration iteration -> bindIteration(iteration, scope);
      case Expression.Reduce reduce -> bindReduce(reduce, scope);
      case Expression.Subquery subquery -> bindSubquery(subquery, scope);
      case Expression.PatternPredicate _ ->
          throw new CypherException(
              ErrorKind.UNEXPECTED_SYNTAX,
              "A pattern can only stand for a predicate; use COUNT {}, EXISTS {} or a pattern comprehension",
              expression.position());
    };
  }

  /** An element has one label, so a conjunction of different labels accepts none. */
  static Term createLabelTest(Term subject, Labels labels) {
    Set<String> names = new TreeSet<>(labels.names());
    if (names.size() > 1 && !labels.disjunction()) {
      names.clear();
    }
    names.remove(DataMapping.NO_LABEL);
    return new Term.LabelTest(subject, names);
  }

  private TypedTerm bindProperty(Expression.Property property, Scope scope) {
    TypedTerm subject = bind(property.subject(), scope);
    if (!subject.type().mayBe(HAS_PROPERTIES.or(StaticType.INSTANT).or(StaticType.DURATION))) {
      // The TCK expects these two kinds.
      ErrorKind kind =
          subject.type().isAlways(StaticType.PATH)
              ? ErrorKind.INVALID_ARGUMENT_TYPE
              : ErrorKind.TYPE_ERROR;
      throw new CypherException(
          kind, "Type mismatch: a " + subject.type() + " has no properties", property.position());
    }
    if (subject.term() instanceof Term.Slot slot) {
      symbols.narrowReference(slot.index(), property.name());
    }
    symbols.referenceProperty(subject.type(), property.name());
    return new TypedTerm(new Term.Property(subject.term(), property.name()), StaticType.ANY);
  }

  private TypedTerm bindOperation(Expression.Operation operation, Scope scope) {
    List<Term> terms = new ArrayList<>();
    List<StaticType> types = new ArrayList<>();
    for (Expression operand : operation.operands()) {
      TypedTerm bound =
          bind(
              operand,
              OperatorTypes.getOperandType(
                  operation.operator(), terms.size(), operation.operands().size()),
              scope);
      terms.add(bound.term());
      types.add(bound.type());
    }
    return new TypedTerm(
        new Term.Operation(operation.operator(), terms),
        OperatorTypes.getResultType(operation.operator(), types));
  }

  private TypedTerm bindMap(Term base, Expression.MapLiteral map, Scope scope) {
    Map<String, Term> entries = new LinkedHashMap<>();
    for (Map.Entry<String, Expression> entry : map.entries().entrySet()) {
      entries.put(entry.getKey(), bind(entry.getValue(), scope).term());
    }
    return new TypedTerm(new Term.MapOf(base, entries), StaticType.MAP);
  }

  private TypedTerm bindMapProjection(Expression.MapProjection projection, Scope scope) {
    Term subject = bind(projection.subject(), HAS_PROPERTIES, scope).term();
    Term base =
        projection.allProperties()
            ? new Term.Call(
                requireNonNull(FunctionRegistry.findFunction("properties")), List.of(subject))
            : new Term.Operation(
                Operator.CASE,
                List.of(
                    new Term.Operation(Operator.IS_NULL, List.of(subject)),
                    new Term.Constant(NULL),
                    EMPTY_MAP));
    return bindMap(base, projection.additions(), scope);
  }

  private TypedTerm bindCall(Expression.FunctionCall call, Scope scope) {
    AggregateFunction aggregate = AggregateFunction.findByName(call.name());
    if (aggregate != null) {
      Scope.AggregateBinder binder = scope.getAggregateBinder();
      if (binder == null) {
        throw new CypherException(
            ErrorKind.INVALID_AGGREGATION,
            "The aggregate " + call.name() + "() is not allowed here",
            call.position());
      }
      return binder.bind(call, aggregate);
    }
    if (call.distinct()) {
      throw new CypherException(
          ErrorKind.INVALID_AGGREGATION,
          "DISTINCT needs an aggregate, not " + CypherException.quote(call.name()),
          call.position());
    }
    if (call.name().equals("exists") && call.arguments().size() == 1) {
      return bindExists(call.arguments().getFirst(), scope);
    }
    if (call.name().equals("coalesce")) {
      List<TypedTerm> operands = bindArguments(call, COALESCE_SIGNATURE, scope);
      return new TypedTerm(
          new Term.Operation(Operator.COALESCE, operands.stream().map(TypedTerm::term).toList()),
          COALESCE_SIGNATURE.resultType().apply(operands.stream().map(TypedTerm::type).toList()));
    }
    ScalarFunction function = FunctionRegistry.findFunction(call.name());
    if (function == null) {
      throw new CypherException(
          ErrorKind.UNKNOWN_FUNCTION,
          "The function " + CypherException.quote(call.name()) + " is unknown or not supported",
          call.position());
    }
    List<TypedTerm> arguments = bindArguments(call, function.signature(), scope);
    return new TypedTerm(
        new Term.Call(function, arguments.stream().map(TypedTerm::term).toList()),
        function.signature().resultType().apply(arguments.stream().map(TypedTerm::type).toList()));
  }

  List<TypedTerm> bindArguments(Expression.FunctionCall call, Signature signature, Scope scope) {
    int count = call.arguments().size();
    if (count < signature.minArguments() || count > signature.maxArguments()) {
      String expected =
          count < signature.minArguments()
              ? "at least " + signature.minArguments()
              : "at most " + signature.maxArguments();
      throw new CypherException(
          ErrorKind.INVALID_NUMBER_OF_ARGUMENTS,
          call.name() + "() takes " + expected + " arguments but got " + count,
          call.position());
    }
    List<TypedTerm> arguments = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      arguments.add(bind(argument, signature.getParameter(arguments.size()), scope));
    }
    return arguments;
  }

  private TypedTerm bindExists(Expression argument, Scope scope) {
    return switch (argument) {
      case Expression.PatternPredicate predicate ->
          bindPatternPredicate(predicate.pattern(), scope);
      case Expression.Property _ ->
          bind(
              new Expression.Operation(
                  Operator.IS_NOT_NULL, List.of(argument), argument.position()),
              scope);
      default ->
          throw new CypherException(
              ErrorKind.INVALID_ARGUMENT_TYPE,
              "exists() takes a pattern or a property",
              argument.position());
    };
  }

  private TypedTerm bindIteration(Expression.Iteration iteration, Scope scope) {
    TypedTerm list = bind(iteration.list(), StaticType.LIST, scope);
    int slot = symbols.allocateSlot(list.type().getElementType(), iteration.position());
    Scope nested = scope.createNested(iteration.variable(), slot);
    Term predicate = bind(iteration.predicate(), StaticType.BOOLEAN, nested).term();
    TypedTerm projection = bind(iteration.projection(), nested);
    return new TypedTerm(
        new Term.Iteration(iteration.kind(), slot, list.term(), predicate, projection.term()),
        iteration.kind() == Expression.IterationKind.LIST
            ? projection.type().toList()
            : StaticType.BOOLEAN);
  }

  private TypedTerm bindReduce(Expression.Reduce reduce, Scope scope) {
    Term initial = bind(reduce.initial(), scope).term();
    TypedTerm list = bind(reduce.list(), StaticType.LIST, scope);
    int accumulatorSlot = symbols.allocateSlot(StaticType.ANY, reduce.position());
    int slot = symbols.allocateSlot(list.type().getElementType(), reduce.position());
    Term step =
        bind(
                reduce.step(),
                scope
                    .createNested(reduce.accumulator(), accumulatorSlot)
                    .createNested(reduce.variable(), slot))
            .term();
    return new TypedTerm(
        new Term.Reduce(accumulatorSlot, initial, slot, list.term(), step), StaticType.ANY);
  }

  /** A pattern predicate cannot declare variables. */
  private TypedTerm bindPatternPredicate(PathPattern pattern, Scope scope) {
    for (PathPattern.VertexPattern vertex : pattern.vertices()) {
      requireDeclared(vertex.variable(), vertex.position(), scope);
    }
    for (PathPattern.EdgePattern edge : pattern.edges()) {
      requireDeclared(edge.variable(), edge.position(), scope);
    }
    Query query = Query.of(new Clause.Match(false, List.of(pattern), null, pattern.position()));
    return bindSubquery(
        new Expression.Subquery(Expression.SubqueryKind.EXISTS, query, pattern.position()), scope);
  }

  private static void requireDeclared(@Nullable String name, Position position, Scope scope) {
    if (name != null) {
      scope.getSlot(new Expression.Variable(name, position));
    }
  }

  private TypedTerm bindSubquery(Expression.Subquery subquery, Scope scope) {
    Supplier<List<Term>> imports = symbols.trackImports();
    BoundQuery query = subqueryBinder.apply(subquery.query(), scope);
    if (query.writes()) {
      throw new CypherException(
          ErrorKind.INVALID_CLAUSE_COMPOSITION,
          "A subquery in an expression cannot write",
          subquery.position());
    }
    StaticType type =
        switch (subquery.kind()) {
          case EXISTS -> StaticType.BOOLEAN;
          case COUNT -> StaticType.INTEGER;
          case COLLECT -> symbols.getType(query.columns().getFirst().slot()).toList();
        };
    return new TypedTerm(
        new Term.Subquery(
            subquery.kind(), query, imports.get(), symbols.allocateSlot(type, subquery.position())),
        type);
  }
}
