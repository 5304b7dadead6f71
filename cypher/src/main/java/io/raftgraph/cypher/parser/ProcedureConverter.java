package io.raftgraph.cypher.parser;

import io.raftgraph.cypher.ast.Clause;
import io.raftgraph.cypher.ast.Expression;
import io.raftgraph.cypher.ast.Operator;
import io.raftgraph.cypher.ast.Query;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.error.Position;
import io.raftgraph.cypher.function.Procedure;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.CallClauseContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ProcedureResultItemContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.YieldItemContext;

/** Converts a procedure call to a subquery that unwinds the procedure's rows. */
final class ProcedureConverter {
  private static final String ROW = "row";

  private ProcedureConverter() {}

  /** A call that {@code isStandalone}, as the only clause, returns what it yields. */
  static List<Clause> convertCall(
      CallClauseContext context, @Nullable Expression where, boolean isStandalone) {
    Position position = Syntax.getPosition(context);
    Procedure procedure = findProcedure(context, position);
    List<Clause.Item> items = new ArrayList<>();
    for (ProcedureResultItemContext item : context.procedureResultItem()) {
      String column = Syntax.getName(item.symbolicNameString());
      String name = item.variable() == null ? column : Syntax.getName(item.variable());
      items.add(createItem(procedure, column, name, position));
    }
    if (items.isEmpty() && !isStandalone) {
      throw new CypherException(
          ErrorKind.INVALID_CLAUSE_COMPOSITION,
          "A procedure call inside a query must name its columns with YIELD",
          position);
    }
    return createClauses(procedure, items, where, isStandalone, position);
  }

  /** Without {@code yielded} items, all columns are yielded. The result is mutable. */
  static List<Clause> convertShowIndexes(
      List<YieldItemContext> yielded,
      @Nullable Expression where,
      boolean returnsItems,
      Position position) {
    List<Clause.Item> items = new ArrayList<>();
    for (YieldItemContext item : yielded) {
      String column = Syntax.getName(item.variable().getFirst());
      items.add(
          createItem(
              Procedure.INDEXES, column, Syntax.getName(item.variable().getLast()), position));
    }
    return createClauses(Procedure.INDEXES, items, where, returnsItems, position);
  }

  private static List<Clause> createClauses(
      Procedure procedure,
      List<Clause.Item> items,
      @Nullable Expression where,
      boolean returnsItems,
      Position position) {
    if (items.isEmpty()) {
      procedure
          .getColumns()
          .forEach(column -> items.add(createItem(procedure, column, column, position)));
    }
    Expression rows =
        new Expression.FunctionCall(procedure.getFunctionName(), false, List.of(), position);
    List<Clause> clauses = new ArrayList<>();
    clauses.add(
        new Clause.Call(
            null,
            Query.of(
                new Clause.Unwind(rows, ROW, position),
                new Clause.Return(createProjection(false, items), position)),
            null,
            position));
    if (where != null) {
      clauses.add(new Clause.With(createProjection(true, List.of()), where, position));
    }
    if (returnsItems) {
      List<Clause.Item> columns =
          items.stream()
              .map(Clause.Item::name)
              .map(name -> new Clause.Item(new Expression.Variable(name, position), name, true))
              .toList();
      clauses.add(new Clause.Return(createProjection(false, columns), position));
    }
    return clauses;
  }

  private static Procedure findProcedure(CallClauseContext context, Position position) {
    String name = context.procedureName().getText().replace("`", "");
    Procedure procedure = Procedure.findByName(name);
    if (procedure == null) {
      throw new CypherException(
          ErrorKind.PROCEDURE_NOT_FOUND,
          "There is no procedure %s; the procedures are %s"
              .formatted(CypherException.quote(name), Procedure.listNames()),
          position);
    }
    Syntax.refuseIfPresent(context.OPTIONAL(), "OPTIONAL CALL", context);
    if (!context.procedureArgument().isEmpty()) {
      throw new CypherException(
          ErrorKind.INVALID_NUMBER_OF_ARGUMENTS, name + "() takes no arguments", position);
    }
    return procedure;
  }

  private static Clause.Item createItem(
      Procedure procedure, String column, String name, Position position) {
    long index = procedure.getColumns().indexOf(column);
    if (index < 0) {
      throw new CypherException(
          ErrorKind.UNDEFINED_VARIABLE,
          "The procedure has no column %s; its columns are %s"
              .formatted(CypherException.quote(column), procedure.getColumns()),
          position);
    }
    List<Expression> operands =
        List.of(new Expression.Variable(ROW, position), new Expression.Literal(index, position));
    return new Clause.Item(
        new Expression.Operation(Operator.INDEX, operands, position), name, true);
  }

  private static Clause.Projection createProjection(boolean allVariables, List<Clause.Item> items) {
    return new Clause.Projection(false, allVariables, items, List.of(), null, null);
  }
}
