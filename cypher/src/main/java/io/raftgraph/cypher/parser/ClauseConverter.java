package io.raftgraph.cypher.parser;

import static io.raftgraph.cypher.value.Null.NULL;

import io.raftgraph.cypher.ast.Clause;
import io.raftgraph.cypher.ast.Expression;
import io.raftgraph.cypher.ast.Query;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.error.Position;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.AddPropContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.CallClauseContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ClauseContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.CreateClauseContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.DeleteClauseContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.LoadCSVClauseContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.MatchClauseContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.MergeActionContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.MergeClauseContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.OrderBySkipLimitClauseContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.PropertyExpressionContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.RegularQueryContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.RemoveClauseContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.RemoveDynamicPropContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.RemovePropContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ReturnBodyContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ReturnClauseContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ReturnItemContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.SetClauseContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.SetDynamicPropContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.SetPropContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.SetPropsContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.SingleQueryContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.StatementContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.SubqueryClauseContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.SubqueryInTransactionsParametersContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.SubqueryScopeContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.UnwindClauseContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.WhereClauseContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.WithClauseContext;

/** Converts the queries and clauses of one statement. */
final class ClauseConverter {
  private static final long DEFAULT_BATCH_SIZE = 1000;

  private final ExpressionConverter expressions = new ExpressionConverter(this::convertQuery);
  private final PatternConverter patterns = new PatternConverter(expressions::convertProperties);

  Query convertQuery(RegularQueryContext context) {
    if (!context.ALL().isEmpty() && context.ALL().size() != context.UNION().size()) {
      throw new CypherException(
          ErrorKind.INVALID_CLAUSE_COMPOSITION,
          "A query cannot mix UNION and UNION ALL",
          Syntax.getPosition(context.UNION().getLast().getSymbol()));
    }
    List<List<Clause>> branches = new ArrayList<>();
    for (SingleQueryContext branch : context.singleQuery()) {
      List<Clause> clauses = new ArrayList<>();
      for (ClauseContext clause : branch.clause()) {
        if (clause.getChild(0) instanceof CallClauseContext call) {
          boolean isStandalone =
              branch.clause().size() == 1
                  && context.singleQuery().size() == 1
                  && context.getParent() instanceof StatementContext;
          clauses.addAll(
              ProcedureConverter.convertCall(
                  call, expressions.convertWhere(call.whereClause()), isStandalone));
        } else {
          clauses.add(convertClause(clause));
        }
      }
      branches.add(clauses);
    }
    return new Query(branches, branches.size() > 1 && context.ALL().isEmpty());
  }

  private Clause convertClause(ClauseContext context) {
    Position position = Syntax.getPosition(context);
    return switch (context.getChild(0)) {
      case MatchClauseContext match -> {
        Syntax.refuseIfPresent(match.matchMode(), "A match mode", match);
        Syntax.refuseIfPresent(match.hint(0), "A USING hint", match);
        yield new Clause.Match(
            match.OPTIONAL() != null,
            patterns.convertPatterns(match.patternList()),
            expressions.convertWhere(match.whereClause()),
            position);
      }
      case UnwindClauseContext unwind ->
          new Clause.Unwind(
              expressions.convert(unwind.expression()),
              Syntax.getName(unwind.variable()),
              position);
      case WithClauseContext with ->
          new Clause.With(
              convertProjection(with.returnBody()),
              expressions.convertWhere(with.whereClause()),
              position);
      case ReturnClauseContext clause -> convertReturn(clause);
      case SubqueryClauseContext call -> convertCall(call);
      case CreateClauseContext create ->
          new Clause.Create(patterns.convertPatterns(create.patternList()), position);
      case MergeClauseContext merge -> convertMerge(merge);
      case SetClauseContext set -> new Clause.SetProperties(convertSetItems(set), position);
      case RemoveClauseContext remove ->
          new Clause.SetProperties(
              remove.removeItem().stream().map(this::convertUpdate).toList(), position);
      case DeleteClauseContext delete ->
          new Clause.Delete(
              delete.DETACH() != null, expressions.convertAll(delete.expression()), position);
      case LoadCSVClauseContext _ -> throw Syntax.createUnsupported("LOAD CSV", context);
      case OrderBySkipLimitClauseContext _ ->
          throw Syntax.createUnsupported(
              "ORDER BY, SKIP or LIMIT outside WITH and RETURN", context);
      default ->
          throw Syntax.createUnsupported(
              context.getStart().getText().toUpperCase(Locale.ROOT), context);
    };
  }

  private Clause convertCall(SubqueryClauseContext context) {
    Syntax.refuseIfPresent(context.OPTIONAL(), "OPTIONAL CALL", context);
    SubqueryScopeContext scope = context.subqueryScope();
    Clause.Imports imports =
        scope == null
            ? null
            : new Clause.Imports(
                scope.TIMES() != null,
                scope.variable().stream().map(ExpressionConverter::convertVariable).toList());
    return new Clause.Call(
        imports,
        convertQuery(context.regularQuery()),
        convertBatchSize(context.subqueryInTransactionsParameters()),
        Syntax.getPosition(context));
  }

  private @Nullable Expression convertBatchSize(
      @Nullable SubqueryInTransactionsParametersContext context) {
    if (context == null) {
      return null;
    }
    Syntax.refuseIfPresent(context.CONCURRENT(), "IN CONCURRENT TRANSACTIONS", context);
    Syntax.refuseIfPresent(
        context.subqueryInTransactionsReportParameters(0), "REPORT STATUS", context);
    Syntax.refuseIfPresent(
        context.subqueryInTransactionsBatchParameters(1), "A second OF ... ROWS", context);
    if (context.subqueryInTransactionsErrorParameters().stream()
        .anyMatch(behavior -> behavior.FAIL() == null)) {
      throw Syntax.createUnsupported("ON ERROR CONTINUE or BREAK", context);
    }
    return context.subqueryInTransactionsBatchParameters().isEmpty()
        ? new Expression.Literal(DEFAULT_BATCH_SIZE, Syntax.getPosition(context))
        : expressions.convert(context.subqueryInTransactionsBatchParameters(0).expression());
  }

  private Clause convertMerge(MergeClauseContext context) {
    List<Clause.SetItem> onCreate = new ArrayList<>();
    List<Clause.SetItem> onMatch = new ArrayList<>();
    for (MergeActionContext action : context.mergeAction()) {
      (action.CREATE() != null ? onCreate : onMatch).addAll(convertSetItems(action.setClause()));
    }
    return new Clause.Merge(
        patterns.convertPattern(context.pattern()), onCreate, onMatch, Syntax.getPosition(context));
  }

  /**
   * Consecutive assignments to properties of one variable become one item, so that all their values
   * are evaluated before any is written, as in Neo4j.
   */
  private List<Clause.SetItem> convertSetItems(SetClauseContext context) {
    List<Clause.SetItem> items = new ArrayList<>();
    String previousVariable = null;
    Map<String, Expression> values = new LinkedHashMap<>();
    for (ParserRuleContext itemContext : context.setItem()) {
      Clause.SetItem item = convertUpdate(itemContext);
      if (itemContext instanceof SetPropContext
          && item.target() instanceof Expression.Variable variable
          && item.properties() instanceof Expression.MapLiteral assignment) {
        if (!variable.name().equals(previousVariable)) {
          previousVariable = variable.name();
          values = new LinkedHashMap<>();
          items.add(
              new Clause.SetItem(
                  variable, new Expression.MapLiteral(values, assignment.position()), false));
        }
        values.putAll(assignment.entries());
      } else {
        previousVariable = null;
        items.add(item);
      }
    }
    return items;
  }

  private Clause.SetItem convertUpdate(ParserRuleContext context) {
    return switch (context) {
      case SetPropContext set ->
          convertAssignment(set.propertyExpression(), expressions.convert(set.expression()));
      case RemovePropContext remove ->
          convertAssignment(
              remove.propertyExpression(),
              new Expression.Literal(NULL, Syntax.getPosition(remove)));
      case SetPropsContext set ->
          new Clause.SetItem(
              ExpressionConverter.convertVariable(set.variable()),
              expressions.convert(set.expression()),
              true);
      case AddPropContext add ->
          new Clause.SetItem(
              ExpressionConverter.convertVariable(add.variable()),
              expressions.convert(add.expression()),
              false);
      case SetDynamicPropContext _, RemoveDynamicPropContext _ ->
          throw Syntax.createUnsupported("Writing a dynamic property", context);
      default ->
          throw new CypherException(
              ErrorKind.UNSUPPORTED,
              "Setting or removing a label is not supported, because the label is part of a node's identity; use a property",
              Syntax.getPosition(context));
    };
  }

  private Clause.SetItem convertAssignment(PropertyExpressionContext context, Expression value) {
    Syntax.refuseIfPresent(context.property(1), "Writing a nested property", context);
    String name = Syntax.getName(context.property(0).propertyKeyName());
    return new Clause.SetItem(
        expressions.convert(context.expression1()),
        new Expression.MapLiteral(Map.of(name, value), value.position()),
        false);
  }

  @Nullable Expression convertWhere(@Nullable WhereClauseContext context) {
    return expressions.convertWhere(context);
  }

  Clause convertReturn(ReturnClauseContext context) {
    return new Clause.Return(convertProjection(context.returnBody()), Syntax.getPosition(context));
  }

  private Clause.Projection convertProjection(ReturnBodyContext context) {
    List<Clause.Item> items = new ArrayList<>();
    for (ReturnItemContext item : context.returnItems().returnItem()) {
      Expression expression = expressions.convert(item.expression());
      if (item.variable() != null) {
        items.add(new Clause.Item(expression, Syntax.getName(item.variable()), true));
      } else if (expression instanceof Expression.Variable variable) {
        items.add(new Clause.Item(expression, variable.name(), true));
      } else {
        items.add(new Clause.Item(expression, Syntax.getSourceText(item), false));
      }
    }
    List<Clause.SortItem> order =
        context.orderBy() == null
            ? List.of()
            : context.orderBy().orderItem().stream()
                .map(
                    item ->
                        new Clause.SortItem(
                            expressions.convert(item.expression()), item.descToken() != null))
                .toList();
    return new Clause.Projection(
        context.DISTINCT() != null,
        context.returnItems().TIMES() != null,
        items,
        order,
        context.skip() == null ? null : expressions.convert(context.skip().expression()),
        context.limit() == null ? null : expressions.convert(context.limit().expression()));
  }
}
