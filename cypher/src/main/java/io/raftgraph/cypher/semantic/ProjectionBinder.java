package io.raftgraph.cypher.semantic;

import static java.util.Objects.requireNonNull;

import io.raftgraph.cypher.ast.Clause;
import io.raftgraph.cypher.ast.Expression;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.error.Position;
import io.raftgraph.cypher.function.AggregateFunction;
import io.raftgraph.cypher.value.StaticType;
import io.raftgraph.cypher.value.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Binds one {@code WITH} or {@code RETURN}, and enforces the rules of aggregation. */
final class ProjectionBinder {
  /** {@code scope} is that of the next clause. */
  record Result(BoundClause.Projection clause, List<BoundQuery.Column> columns, Scope scope) {}

  private static final int MAX_SORT_KEYS = 32;

  private final Symbols symbols;
  private final ExpressionBinder expressions;
  private final Scope input;
  private final Clause.Projection projection;
  private final List<Clause.Item> items = new ArrayList<>();
  private final Map<String, Integer> slotsByColumn = new HashMap<>();
  private final List<BoundClause.Assignment> keys = new ArrayList<>();
  private final List<BoundClause.Assignment> assignments = new ArrayList<>();
  private final Map<Expression, BoundClause.Aggregate> aggregates = new LinkedHashMap<>();

  ProjectionBinder(
      Symbols symbols, ExpressionBinder expressions, Scope input, Clause.Projection projection) {
    this.symbols = symbols;
    this.expressions = expressions;
    this.input = input;
    this.projection = projection;
  }

  Result bind(@Nullable Expression where, Position position) {
    collectItems(position);
    List<Clause.Item> aggregatingItems =
        items.stream().filter(item -> containsAggregate(item.expression())).toList();
    boolean aggregating = !aggregatingItems.isEmpty();
    for (Clause.Item item : items) {
      if (!containsAggregate(item.expression())) {
        assignColumn(item, input, aggregating ? keys : assignments);
      }
    }
    if (aggregating) {
      Scope grouped = createGroupedScope();
      aggregatingItems.forEach(item -> assignColumn(item, grouped, assignments));
    }
    List<BoundQuery.Column> columns =
        items.stream().map(item -> new BoundQuery.Column(item.name(), getSlot(item))).toList();
    Scope output = input.createSuccessor();
    columns.forEach(column -> output.declare(column.name(), column.slot()));
    if (projection.order().size() > MAX_SORT_KEYS) {
      throw new CypherException(
          ErrorKind.STATEMENT_TOO_COMPLEX,
          "ORDER BY has at most " + MAX_SORT_KEYS + " keys",
          position);
    }
    List<BoundClause.SortKey> order = new ArrayList<>();
    for (Clause.SortItem item : projection.order()) {
      order.add(
          new BoundClause.SortKey(
              expressions
                  .bind(item.expression(), createTrailingScope(item.expression(), aggregating))
                  .term(),
              item.descending()));
    }
    List<Term> predicates =
        where == null
            ? List.of()
            : expressions.bindWhere(where, createTrailingScope(where, aggregating));
    BoundClause.Projection clause =
        new BoundClause.Projection(
            aggregating ? new BoundClause.Grouping(keys, List.copyOf(aggregates.values())) : null,
            assignments,
            projection.distinct() ? columns.stream().map(BoundQuery.Column::slot).toList() : null,
            order,
            bindRowCount(projection.skip()),
            bindRowCount(projection.limit()),
            predicates);
    return new Result(clause, columns, output);
  }

  private void collectItems(Position position) {
    if (projection.allVariables()) {
      Set<String> explicitNames =
          projection.items().stream().map(Clause.Item::name).collect(Collectors.toSet());
      for (String name : input.getVariables().keySet()) {
        if (!explicitNames.contains(name)) {
          items.add(new Clause.Item(new Expression.Variable(name, position), name, true));
        }
      }
    }
    items.addAll(projection.items());
    Set<String> names = new HashSet<>();
    for (Clause.Item item : items) {
      if (!names.add(item.name())) {
        throw new CypherException(
            ErrorKind.COLUMN_NAME_CONFLICT,
            "Two columns are named " + CypherException.quote(item.name()),
            item.expression().position());
      }
    }
  }

  /** A variable keeps its slot under a new name, unless it is a grouping key. */
  private void assignColumn(Clause.Item item, Scope scope, List<BoundClause.Assignment> target) {
    TypedTerm value = expressions.bind(item.expression(), scope);
    int slot =
        value.term() instanceof Term.Slot variable
            ? variable.index()
            : symbols.allocateSlot(value.type(), item.expression().position());
    Integer importedSlot = input.findImportedSlot(item.name());
    if (importedSlot != null && importedSlot != slot) {
      throw Scope.createAlreadyBound(item.name(), item.expression().position());
    }
    target.add(new BoundClause.Assignment(slot, value.term()));
    slotsByColumn.put(item.name(), slot);
  }

  private int getSlot(Clause.Item item) {
    return requireNonNull(slotsByColumn.get(item.name()));
  }

  /** Beside an aggregate, only grouping keys that are variables or their properties are visible. */
  private Scope createGroupedScope() {
    Scope grouped = input.createSuccessor();
    grouped.addUngrouped(input.getVariables().keySet());
    for (Clause.Item item : items) {
      if (item.expression() instanceof Expression.Variable variable) {
        grouped.declare(variable.name(), getSlot(item));
      } else if (isSimpleKey(item.expression())) {
        grouped.addComputed(item.expression(), getSlot(item));
      }
    }
    grouped.allowAggregates(this::bindAggregate);
    return grouped;
  }

  /** Returns the scope of {@code expression} in {@code ORDER BY} or {@code WHERE}. */
  private Scope createTrailingScope(Expression expression, boolean aggregating) {
    Scope scope = aggregating || projection.distinct() ? input.createSuccessor() : input.copy();
    if (aggregating || projection.distinct()) {
      boolean besideAggregate = aggregating && containsAggregate(expression);

      for (Clause.Item item : items) {
        if (besideAggregate
            && !containsAggregate(item.expression())
            && !isSimpleKey(item.expression())) {
          scope.addUngrouped(
              expression.contains(item.expression()::equals)
                  ? item.expression().getVariableNames()
                  : Set.of());
        } else if (item.expression() instanceof Expression.Variable variable) {
          scope.declare(variable.name(), getSlot(item));
        } else if (!item.expression().contains(this::isShadowed)) {
          scope.addComputed(item.expression(), getSlot(item));
        }
      }
    }
    slotsByColumn.forEach(scope::declare);
    Scope withoutAggregates = scope.copy();
    scope.allowAggregates(
        (call, function) -> {
          BoundClause.Aggregate projected = aggregates.get(call);
          if (projected != null) {
            return symbols.referenceSlot(projected.slot());
          }
          expressions.bindArguments(call, function.getSignature(), withoutAggregates);
          throw new CypherException(
              ErrorKind.INVALID_AGGREGATION,
              "An aggregate in ORDER BY or WHERE must also be projected",
              call.position());
        });
    return scope;
  }

  /**
   * Returns whether {@code expression} is a variable whose name a column gives to another value.
   */
  private boolean isShadowed(Expression expression) {
    return expression instanceof Expression.Variable variable
        && slotsByColumn.containsKey(variable.name())
        && !Objects.equals(
            slotsByColumn.get(variable.name()),
            input.findSlot(variable.name(), variable.position()));
  }

  private TypedTerm bindAggregate(Expression.FunctionCall call, AggregateFunction function) {
    BoundClause.Aggregate aggregate = aggregates.get(call);
    if (aggregate == null) {
      if (call.arguments().stream().anyMatch(ProjectionBinder::containsAggregate)) {
        throw new CypherException(
            ErrorKind.NESTED_AGGREGATION, "An aggregate cannot contain another", call.position());
      }
      if (call.contains(
          part -> part instanceof Expression.FunctionCall inner && inner.name().equals("rand"))) {
        throw new CypherException(
            ErrorKind.NON_CONSTANT_EXPRESSION,
            "An aggregate cannot contain rand()",
            call.position());
      }
      List<TypedTerm> arguments = expressions.bindArguments(call, function.getSignature(), input);
      int slot =
          symbols.allocateSlot(
              function
                  .getSignature()
                  .resultType()
                  .apply(arguments.stream().map(TypedTerm::type).toList()),
              call.position());
      aggregate =
          new BoundClause.Aggregate(
              slot, function, call.distinct(), arguments.stream().map(TypedTerm::term).toList());
      aggregates.put(call, aggregate);
    }
    return symbols.referenceSlot(aggregate.slot());
  }

  private @Nullable Term bindRowCount(@Nullable Expression expression) {
    if (expression == null) {
      return null;
    }
    Term count = expressions.bind(expression, StaticType.INTEGER, input).term();
    if (!count.getInputSlots().isEmpty()
        || expression.contains(Expression.Subquery.class::isInstance)) {
      throw new CypherException(
          ErrorKind.NON_CONSTANT_EXPRESSION,
          "SKIP and LIMIT cannot depend on variables or on the graph",
          expression.position());
    }
    if (count instanceof Term.Constant constant) {
      Values.toRowCount(constant.value(), expression.position());
    }
    return count;
  }

  private static boolean isSimpleKey(Expression expression) {
    return expression instanceof Expression.Variable
        || (expression instanceof Expression.Property property && isSimpleKey(property.subject()));
  }

  private static boolean containsAggregate(Expression expression) {
    return expression.contains(
        part ->
            part instanceof Expression.FunctionCall call
                && AggregateFunction.findByName(call.name()) != null);
  }
}
