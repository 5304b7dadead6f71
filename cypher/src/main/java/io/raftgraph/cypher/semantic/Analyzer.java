package io.raftgraph.cypher.semantic;

import static java.util.Objects.requireNonNull;

import io.raftgraph.cypher.ast.Clause;
import io.raftgraph.cypher.ast.Query;
import io.raftgraph.cypher.ast.Statement;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.error.Position;
import io.raftgraph.cypher.value.StaticType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks one statement, clause by clause. */
public final class Analyzer {
  private final Symbols symbols = new Symbols();
  private final ExpressionBinder expressions =
      new ExpressionBinder(
          symbols,
          (query, outer) -> bindQuery(query, _ -> outer.createSubqueryScope(), Usage.EXPRESSION));
  private final UpdateBinder updates = new UpdateBinder(symbols, expressions);

  private enum Usage {
    STATEMENT,
    CALL,
    EXPRESSION
  }

  private record Branch(List<BoundClause> clauses, List<BoundQuery.Column> columns) {}

  private Analyzer() {}

  public static BoundStatement analyze(Statement statement) {
    Analyzer analyzer = new Analyzer();
    if (statement.command() != null) {
      return analyzer.symbols.toStatement(
          new BoundQuery(List.of(List.of()), false, List.of(), true), statement);
    }
    return analyzer.symbols.toStatement(
        analyzer.bindQuery(
            statement.query(), _ -> new Scope(analyzer.symbols, Map.of()), Usage.STATEMENT),
        statement);
  }

  /** {@code initialScope} gives the scope of a branch from its first clause. */
  private BoundQuery bindQuery(Query query, Function<Clause, Scope> initialScope, Usage usage) {
    List<Branch> branches = new ArrayList<>();
    for (List<Clause> clauses : query.branches()) {
      Branch branch = bindBranch(clauses, initialScope.apply(clauses.getFirst()), usage);
      if (!branches.isEmpty()
          && !getSlotsByName(branch)
              .keySet()
              .equals(getSlotsByName(branches.getFirst()).keySet())) {
        throw new CypherException(
            ErrorKind.DIFFERENT_COLUMNS_IN_UNION,
            "All parts of a UNION must return the same column names",
            clauses.getLast().position());
      }
      branches.add(branch);
    }
    List<BoundQuery.Column> columns =
        branches.size() == 1
            ? branches.getFirst().columns()
            : unifyColumns(branches, query.branches().getFirst().getLast().position());
    List<List<BoundClause>> clauses = branches.stream().map(Branch::clauses).toList();
    if (clauses.size() > 1
        && clauses.stream().flatMap(List::stream).anyMatch(BoundClause::commitsBatches)) {
      throw CypherException.createUnsupported(
          "CALL IN TRANSACTIONS in a UNION", query.branches().getFirst().getFirst().position());
    }
    return new BoundQuery(
        clauses,
        query.distinct(),
        columns,
        clauses.stream().flatMap(List::stream).anyMatch(Analyzer::isWriting));
  }

  /** Makes each branch of a union copy its columns into common slots. */
  private List<BoundQuery.Column> unifyColumns(List<Branch> branches, Position position) {
    List<Map<String, Integer>> branchSlots =
        branches.stream().map(Analyzer::getSlotsByName).toList();
    List<BoundQuery.Column> columns = new ArrayList<>();
    for (BoundQuery.Column column : branches.getFirst().columns()) {
      StaticType type =
          branchSlots.stream()
              .map(slots -> symbols.getType(requireNonNull(slots.get(column.name()))))
              .reduce(StaticType.NULL, StaticType::or);
      columns.add(new BoundQuery.Column(column.name(), symbols.allocateSlot(type, position)));
    }
    for (int i = 0; i < branches.size(); i++) {
      Map<String, Integer> slots = branchSlots.get(i);
      branches
          .get(i)
          .clauses()
          .add(
              BoundClause.Projection.of(
                  columns.stream()
                      .map(
                          column ->
                              new BoundClause.Assignment(
                                  column.slot(),
                                  new Term.Slot(requireNonNull(slots.get(column.name())))))
                      .toList()));
    }
    return columns;
  }

  private static Map<String, Integer> getSlotsByName(Branch branch) {
    return branch.columns().stream()
        .collect(Collectors.toMap(BoundQuery.Column::name, BoundQuery.Column::slot));
  }

  private static boolean isWriting(BoundClause clause) {
    return clause instanceof BoundClause.Write
        || clause instanceof BoundClause.Merge
        || (clause instanceof BoundClause.Call call && call.query().writes());
  }

  private Branch bindBranch(List<Clause> clauses, Scope initialScope, Usage usage) {
    Scope scope = initialScope;
    List<BoundClause> bound = new ArrayList<>();
    for (Clause clause : clauses) {
      switch (clause) {
        case Clause.Match match ->
            bound.add(new MatchBinder(symbols, expressions, scope).bind(match));
        case Clause.Unwind unwind -> bound.add(bindUnwind(unwind, scope));
        case Clause.Call call -> {
          checkBatching(call, bound, usage);
          bound.add(bindCall(call, scope));
        }
        case Clause.Create create -> bound.add(updates.bindCreate(create, scope));
        case Clause.Merge merge -> bound.add(updates.bindMerge(merge, scope));
        case Clause.SetProperties set ->
            bound.add(new BoundClause.Write(updates.bindSetItems(set.items(), scope)));
        case Clause.Delete delete -> bound.add(updates.bindDelete(delete, scope));
        case Clause.With with -> {
          ProjectionBinder.Result result =
              new ProjectionBinder(symbols, expressions, scope, with.projection())
                  .bind(with.where(), with.position());
          requireAliases(with.projection());
          bound.add(result.clause());
          scope = result.scope();
        }
        case Clause.Return last -> {
          if (bound.size() < clauses.size() - 1) {
            throw new CypherException(
                ErrorKind.INVALID_CLAUSE_COMPOSITION,
                "RETURN must be the last clause",
                last.position());
          }
          ProjectionBinder.Result result =
              new ProjectionBinder(symbols, expressions, scope, last.projection())
                  .bind(null, last.position());
          if (result.columns().isEmpty()) {
            throw new CypherException(
                ErrorKind.NO_VARIABLES_IN_SCOPE,
                "RETURN * needs a variable in scope",
                last.position());
          }
          if (usage == Usage.CALL) {
            requireAliases(last.projection());
          }
          bound.add(result.clause());
          return new Branch(bound, result.columns());
        }
      }
    }
    boolean returnsRows =
        bound.getLast() instanceof BoundClause.Call call && !call.query().columns().isEmpty();
    if (usage != Usage.EXPRESSION && (!isWriting(bound.getLast()) || returnsRows)) {
      throw new CypherException(
          ErrorKind.INVALID_CLAUSE_COMPOSITION,
          "A query must end with RETURN or with a clause that writes",
          clauses.getLast().position());
    }
    return new Branch(bound, List.of());
  }

  private static void requireAliases(Clause.Projection projection) {
    for (Clause.Item item : projection.items()) {
      if (!item.aliased()) {
        throw new CypherException(
            ErrorKind.NO_EXPRESSION_ALIAS,
            "The expression " + CypherException.quote(item.name()) + " needs an alias; use AS",
            item.expression().position());
      }
    }
  }

  private BoundClause bindUnwind(Clause.Unwind unwind, Scope scope) {
    TypedTerm list = expressions.bind(unwind.list(), scope);
    int slot =
        symbols.allocateSlot(
            list.type().isAlways(StaticType.LIST) ? list.type().getElementType() : StaticType.ANY,
            unwind.position());
    scope.declareNew(unwind.variable(), slot, unwind.position());
    return new BoundClause.Unwind(list.term(), slot);
  }

  private BoundClause bindCall(Clause.Call call, Scope scope) {
    BoundQuery query =
        bindQuery(call.query(), first -> createCallScope(call.imports(), first, scope), Usage.CALL);
    query
        .columns()
        .forEach(column -> scope.declareNew(column.name(), column.slot(), call.position()));
    Term batchSize =
        call.batchSize() == null
            ? null
            : expressions
                .bind(call.batchSize(), StaticType.INTEGER, new Scope(symbols, Map.of()))
                .term();
    return new BoundClause.Call(query, batchSize);
  }

  /** A batch commits the whole buffer, which must therefore hold no other clause's writes. */
  private static void checkBatching(Clause.Call call, List<BoundClause> earlier, Usage usage) {
    if (call.batchSize() != null
        && (usage != Usage.STATEMENT
            || earlier.stream()
                .anyMatch(clause -> isWriting(clause) && !clause.commitsBatches()))) {
      throw CypherException.createUnsupported(
          "CALL IN TRANSACTIONS inside a subquery or after a writing clause", call.position());
    }
  }

  private Scope createCallScope(Clause.@Nullable Imports imports, Clause first, Scope outer) {
    if (imports != null) {
      Map<String, Integer> slots = new HashMap<>(imports.all() ? outer.getVariables() : Map.of());
      imports.variables().forEach(variable -> slots.put(variable.name(), outer.getSlot(variable)));
      return new Scope(symbols, slots);
    }
    Scope scope = new Scope(symbols, Map.of());
    if (first instanceof Clause.With) {
      outer.getVariables().forEach(scope::declare);
    }
    return scope;
  }
}
