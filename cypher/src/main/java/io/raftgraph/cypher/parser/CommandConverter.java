package io.raftgraph.cypher.parser;

import io.raftgraph.cypher.ast.Clause;
import io.raftgraph.cypher.ast.Query;
import io.raftgraph.cypher.ast.Statement;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.graph.IndexCommand;
import io.raftgraph.cypher.graph.IndexedProperty;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.CommandContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.CommandNodePatternContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ConstraintIsUniqueContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.CreateCommandContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.CreateConstraintContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.CreateIndexContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.CreateIndex_Context;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.DropIndexContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.EnclosedPropertyListContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.PropertyContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.PropertyListContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ReturnClauseContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ShowBriefAndYieldContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ShowIndexCommandContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ShowIndexesAllowBriefContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.SymbolicNameOrStringParameterContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.VariableContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.WhereClauseContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.YieldClauseContext;

/** Converts the commands on indexes and constraints. */
final class CommandConverter {
  private CommandConverter() {}

  /** Returns null for any other command. */
  static @Nullable Statement convertCommand(CommandContext context, boolean explain) {
    Syntax.refuseIfPresent(context.useClause(), "USE", context);
    if (context.showCommand() != null && context.showCommand().showIndexCommand() != null) {
      return new Statement(convertShow(context.showCommand().showIndexCommand()), explain, null);
    }
    IndexCommand command = null;
    CreateCommandContext create = context.createCommand();
    if (create != null && create.REPLACE() == null && create.createIndex() != null) {
      command = convertCreateIndex(create.createIndex());
    } else if (create != null && create.REPLACE() == null && create.createConstraint() != null) {
      command = convertConstraint(create.createConstraint());
    } else if (context.dropCommand() != null && context.dropCommand().dropIndex() != null) {
      DropIndexContext drop = context.dropCommand().dropIndex();
      Syntax.refuseIfPresent(drop.ON(), "DROP INDEX without a name", drop);
      command =
          new IndexCommand.Drop(getName(drop.symbolicNameOrStringParameter()), drop.IF() != null);
    }
    return command == null ? null : new Statement(new Query(List.of(), false), explain, command);
  }

  private static IndexCommand convertCreateIndex(CreateIndexContext context) {
    CreateIndex_Context index = context.createIndex_();
    if (index == null
        || context.TEXT() != null
        || context.POINT() != null
        || context.VECTOR() != null) {
      throw Syntax.createUnsupported(
          "An index other than CREATE [RANGE] INDEX FOR (n:label) ON (n.property)", context);
    }
    Syntax.refuseIfPresent(index.commandRelPattern(), "An index on relationships", index);
    Syntax.refuseIfPresent(index.commandOptions(), "OPTIONS of an index", index);
    IndexedProperty target = convertTarget(index.commandNodePattern(), index.propertyList());
    SymbolicNameOrStringParameterContext name = index.symbolicNameOrStringParameter();
    return target.property().equals(DataMapping.KEY)
        ? new IndexCommand.AcceptKey()
        : new IndexCommand.Create(name == null ? null : getName(name), target, index.IF() != null);
  }

  private static IndexCommand convertConstraint(CreateConstraintContext context) {
    if (context.commandNodePattern() != null
        && context.constraintType() instanceof ConstraintIsUniqueContext unique
        && convertTarget(context.commandNodePattern(), unique.propertyList())
            .property()
            .equals(DataMapping.KEY)) {
      return new IndexCommand.AcceptKey();
    }
    throw Syntax.createUnsupported(
        "A constraint other than the uniqueness of a node's key", context);
  }

  private static IndexedProperty convertTarget(
      CommandNodePatternContext pattern, PropertyListContext properties) {
    EnclosedPropertyListContext list = properties.enclosedPropertyList();
    if (list != null && list.property().size() > 1) {
      throw Syntax.createUnsupported("An index or a constraint on several properties", list);
    }
    VariableContext variable = list == null ? properties.variable() : list.variable(0);
    PropertyContext property = list == null ? properties.property() : list.property(0);
    if (!Syntax.getName(variable).equals(Syntax.getName(pattern.variable()))) {
      throw new CypherException(
          ErrorKind.UNDEFINED_VARIABLE,
          "The variable " + CypherException.quote(Syntax.getName(variable)) + " is not defined",
          Syntax.getPosition(variable));
    }
    return new IndexedProperty(
        Syntax.getName(pattern.labelType().symbolicNameString()),
        Syntax.getName(property.propertyKeyName()));
  }

  private static String getName(SymbolicNameOrStringParameterContext context) {
    Syntax.refuseIfPresent(context.parameter(), "A parameter as the name of an index", context);
    return Syntax.getName(context);
  }

  private static Query convertShow(ShowIndexCommandContext context) {
    ShowIndexesAllowBriefContext show = context.showIndexesAllowBrief();
    if (show == null || context.BTREE() != null) {
      throw Syntax.createUnsupported("SHOW INDEXES with a type", context);
    }
    Syntax.refuseIfPresent(show.composableCommandClauses(), "A second command", show);
    ShowBriefAndYieldContext tail = show.showBriefAndYield();
    YieldClauseContext yield = tail == null ? null : tail.yieldClause();
    WhereClauseContext where = tail == null ? null : tail.whereClause();
    if (yield != null) {
      for (ParserRuleContext paging :
          new ParserRuleContext[] {yield.orderBy(), yield.yieldSkip(), yield.yieldLimit()}) {
        Syntax.refuseIfPresent(paging, "ORDER BY, SKIP or LIMIT before the RETURN of SHOW", yield);
      }
      where = yield.whereClause();
    }
    ClauseConverter converter = new ClauseConverter();
    ReturnClauseContext result = tail == null ? null : tail.returnClause();
    List<Clause> clauses =
        ProcedureConverter.convertShowIndexes(
            yield == null ? List.of() : yield.yieldItem(),
            converter.convertWhere(where),
            result == null,
            Syntax.getPosition(context));
    if (result != null) {
      clauses.add(converter.convertReturn(result));
    }
    return new Query(List.of(clauses), false);
  }
}
