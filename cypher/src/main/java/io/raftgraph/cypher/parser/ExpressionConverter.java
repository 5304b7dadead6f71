package io.raftgraph.cypher.parser;

import static io.raftgraph.cypher.value.Null.NULL;

import io.raftgraph.cypher.ast.Clause;
import io.raftgraph.cypher.ast.Expression;
import io.raftgraph.cypher.ast.Operator;
import io.raftgraph.cypher.ast.PathPattern;
import io.raftgraph.cypher.ast.Query;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.error.Position;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v5.Cypher5Lexer;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.BooleanLiteralContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.CaseAlternativeContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.CaseExpressionContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.CollectExpressionContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ComparisonExpression6Context;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.CountExpressionContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.CountStarContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ExistsExpressionContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.Expression10Context;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.Expression11Context;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.Expression1Context;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.Expression2Context;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.Expression3Context;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.Expression4Context;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.Expression5Context;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.Expression6Context;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.Expression7Context;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.Expression8Context;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.Expression9Context;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ExpressionContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ExtendedCaseAlternativeContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ExtendedCaseExpressionContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.FunctionArgumentContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.FunctionInvocationContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.IndexPostfixContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.KeywordLiteralContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.LabelPostfixContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ListComprehensionContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ListItemsPredicateContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ListLiteralContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.MapContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.MapProjectionContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.MapProjectionElementContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.MatchModeContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.NullComparisonContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.NummericLiteralContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.OtherLiteralContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ParameterContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ParenthesizedExpressionContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.PatternComprehensionContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.PatternExpressionContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.PatternListContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.PostFixContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.PropertiesContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.PropertyKeyNameContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.PropertyPostfixContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.RangePostfixContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ReduceExpressionContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.RegularQueryContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ShortestPathExpressionContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.StringAndListComparisonContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.StringsLiteralContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.TrimFunctionContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.TypeComparisonContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.VariableContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.WhenEqualsContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.WhereClauseContext;

/** Converts the expressions of one statement, and bounds their depth and number. */
final class ExpressionConverter {
  /** Each operator of a chain such as {@code a + b + c} is a level, except AND, OR and XOR. */
  private static final int MAX_DEPTH = 200;

  /**
   * The middle of {@code a < b < c} is converted twice, so nesting could grow exponentially. Beyond
   * this count, the length of the text bounds the operands.
   */
  private static final int FREE_OPERAND_COUNT = 8192;

  private static final String PATH_VARIABLE = "\0path";

  private final Function<RegularQueryContext, Query> queryConverter;
  private final PatternConverter patterns = new PatternConverter(this::convertProperties);
  private int depth;
  private int operandCount;

  ExpressionConverter(Function<RegularQueryContext, Query> queryConverter) {
    this.queryConverter = queryConverter;
  }

  Expression convert(ParserRuleContext rule) {
    ParserRuleContext context = rule;
    while (context.getChildCount() == 1 && isPrecedenceLevel(context)) {
      context = (ParserRuleContext) context.getChild(0);
    }
    int levels =
        switch (context) {
          case Expression9Context _, Expression2Context _ -> context.getChildCount() - 1;
          case Expression6Context _, Expression5Context _, Expression4Context _ ->
              context.getChildCount() / 2;
          default -> 1;
        };
    depth += levels;
    int maxOperandCount = FREE_OPERAND_COUNT + context.getStart().getInputStream().size();
    if (depth > MAX_DEPTH || ++operandCount > maxOperandCount) {
      throw new CypherException(
          ErrorKind.STATEMENT_TOO_COMPLEX,
          "The expression has more than "
              + (depth > MAX_DEPTH ? MAX_DEPTH + " levels" : maxOperandCount + " operands"),
          Syntax.getPosition(context));
    }
    Expression expression =
        isPrecedenceLevel(context) ? convertOperators(context) : convertAtom(context);
    depth -= levels;
    return expression;
  }

  List<Expression> convertAll(List<? extends ParserRuleContext> contexts) {
    List<Expression> converted = new ArrayList<>();
    for (ParserRuleContext context : contexts) {
      converted.add(convert(context));
    }
    return converted;
  }

  @Nullable Expression convertWhere(@Nullable WhereClauseContext context) {
    return context == null ? null : convert(context.expression());
  }

  Expression convertProperties(PropertiesContext context) {
    return convert(context.map() != null ? context.map() : context.parameter());
  }

  static Expression.Variable convertVariable(VariableContext context) {
    return new Expression.Variable(Syntax.getName(context), Syntax.getPosition(context));
  }

  private static boolean isPrecedenceLevel(ParserRuleContext context) {
    return switch (context) {
      case ExpressionContext _,
          Expression11Context _,
          Expression10Context _,
          Expression9Context _,
          Expression8Context _,
          Expression7Context _,
          Expression6Context _,
          Expression5Context _,
          Expression4Context _,
          Expression3Context _,
          Expression2Context _,
          Expression1Context _,
          FunctionArgumentContext _ ->
          true;
      default -> false;
    };
  }

  private Expression convertOperators(ParserRuleContext context) {
    List<ParserRuleContext> operands = context.getRuleContexts(ParserRuleContext.class);
    Position position = Syntax.getPosition(context);
    return switch (context) {
      case ExpressionContext _ ->
          new Expression.Operation(Operator.OR, convertAll(operands), position);
      case Expression11Context _ ->
          new Expression.Operation(Operator.XOR, convertAll(operands), position);
      case Expression10Context _ ->
          new Expression.Operation(Operator.AND, convertAll(operands), position);
      case Expression9Context negation -> {
        Expression result = convert(negation.expression8());
        for (int i = 1; i < negation.getChildCount(); i++) {
          result = createOperation(Operator.NOT, context, result);
        }
        yield result;
      }
      case Expression8Context _ -> {
        List<Expression> comparisons = new ArrayList<>();
        for (int i = 1; i < operands.size(); i++) {
          comparisons.add(
              convertBinary(
                  context.getChild(2 * i - 1), convert(operands.get(i - 1)), operands.get(i)));
        }
        yield comparisons.size() == 1
            ? comparisons.getFirst()
            : new Expression.Operation(Operator.AND, comparisons, position);
      }
      case Expression7Context test ->
          convertTest(convert(test.expression6()), test.comparisonExpression6());
      case Expression3Context signed ->
          signed.MINUS() != null
              ? createOperation(Operator.NEGATE, context, convert(signed.expression2()))
              : createOperation(
                  Operator.MULTIPLY,
                  context,
                  convert(signed.expression2()),
                  new Expression.Literal(1L, position));
      case Expression2Context chain -> {
        Expression result = convert(chain.expression1());
        for (PostFixContext postfix : chain.postFix()) {
          result = convertPostfix(result, postfix);
        }
        yield result;
      }
      default -> {
        Expression result = convert(operands.getFirst());
        for (int i = 1; i < operands.size(); i++) {
          result = convertBinary(context.getChild(2 * i - 1), result, operands.get(i));
        }
        yield result;
      }
    };
  }

  private Expression convertBinary(
      ParseTree operatorNode, Expression left, ParserRuleContext right) {
    Token token = ((TerminalNode) operatorNode).getSymbol();
    Operator operator =
        switch (token.getType()) {
          case Cypher5Lexer.EQ -> Operator.EQUAL;
          case Cypher5Lexer.NEQ -> Operator.NOT_EQUAL;
          case Cypher5Lexer.LT -> Operator.LESS;
          case Cypher5Lexer.LE -> Operator.LESS_OR_EQUAL;
          case Cypher5Lexer.GT -> Operator.GREATER;
          case Cypher5Lexer.GE -> Operator.GREATER_OR_EQUAL;
          case Cypher5Lexer.PLUS -> Operator.ADD;
          case Cypher5Lexer.MINUS -> Operator.SUBTRACT;
          case Cypher5Lexer.TIMES -> Operator.MULTIPLY;
          case Cypher5Lexer.DIVIDE -> Operator.DIVIDE;
          case Cypher5Lexer.PERCENT -> Operator.MODULO;
          case Cypher5Lexer.POW -> Operator.POWER;
          case Cypher5Lexer.REGEQ -> Operator.MATCHES;
          case Cypher5Lexer.STARTS -> Operator.STARTS_WITH;
          case Cypher5Lexer.ENDS -> Operator.ENDS_WITH;
          case Cypher5Lexer.CONTAINS -> Operator.CONTAINS;
          case Cypher5Lexer.IN -> Operator.IN;
          case Cypher5Lexer.INVALID_NEQ ->
              throw new CypherException(
                  ErrorKind.UNEXPECTED_SYNTAX,
                  "Invalid operator '!='; use '<>'",
                  Syntax.getPosition(token));
          default ->
              throw CypherException.createUnsupported(
                  "The operator " + token.getText(), Syntax.getPosition(token));
        };
    return new Expression.Operation(operator, List.of(left, convert(right)), left.position());
  }

  private Expression convertTest(Expression subject, ComparisonExpression6Context context) {
    return switch (context) {
      case StringAndListComparisonContext test ->
          convertBinary(test.getChild(0), subject, test.expression6());
      case NullComparisonContext test ->
          createOperation(
              test.NOT() == null ? Operator.IS_NULL : Operator.IS_NOT_NULL, test, subject);
      case TypeComparisonContext _ -> throw Syntax.createUnsupported("A type predicate", context);
      default -> throw Syntax.createUnsupported("IS NORMALIZED", context);
    };
  }

  private Expression convertPostfix(Expression subject, PostFixContext context) {
    return switch (context) {
      case PropertyPostfixContext postfix ->
          new Expression.Property(
              subject, Syntax.getName(postfix.property().propertyKeyName()), subject.position());
      case LabelPostfixContext postfix ->
          new Expression.LabelTest(
              subject,
              PatternConverter.convertLabels(postfix.labelExpression()),
              subject.position());
      case RangePostfixContext range ->
          createOperation(
              Operator.SLICE,
              context,
              subject,
              convertOrDefault(range.fromExp, 0L, range),
              convertOrDefault(range.toExp, Long.MAX_VALUE, range));
      default ->
          createOperation(
              Operator.INDEX,
              context,
              subject,
              convert(((IndexPostfixContext) context).expression()));
    };
  }

  private Expression convertAtom(ParserRuleContext context) {
    Position position = Syntax.getPosition(context);
    return switch (context) {
      case VariableContext variable -> convertVariable(variable);
      case ParameterContext parameter ->
          new Expression.Parameter(Syntax.getName(parameter.parameterName()), position);
      case NummericLiteralContext number ->
          new Expression.Literal(Syntax.parseNumber(number.numberLiteral()), position);
      case StringsLiteralContext string ->
          new Expression.Literal(Syntax.parseString(string), position);
      case BooleanLiteralContext truth -> new Expression.Literal(truth.TRUE() != null, position);
      case KeywordLiteralContext keyword ->
          new Expression.Literal(
              keyword.NULL() != null
                  ? NULL
                  : keyword.NAN() != null ? Double.NaN : Double.POSITIVE_INFINITY,
              position);
      case OtherLiteralContext literal -> convertAtom(literal.map());
      case MapContext map -> {
        Map<String, Expression> entries = new LinkedHashMap<>();
        List<ExpressionContext> values = map.expression();
        List<PropertyKeyNameContext> names = map.propertyKeyName();
        for (int i = 0; i < values.size(); i++) {
          entries.put(Syntax.getName(names.get(i)), convert(values.get(i)));
        }
        yield new Expression.MapLiteral(entries, position);
      }
      case ListLiteralContext list ->
          new Expression.Operation(Operator.LIST, convertAll(list.expression()), position);
      case ParenthesizedExpressionContext parenthesized -> convert(parenthesized.expression());
      case MapProjectionContext projection -> convertMapProjection(projection);
      case CountStarContext _ ->
          new Expression.FunctionCall(
              "count", false, List.of(new Expression.Literal(true, position)), position);
      case FunctionInvocationContext call ->
          new Expression.FunctionCall(
              call.functionName().getText().replace("`", "").toLowerCase(Locale.ROOT),
              call.DISTINCT() != null,
              convertAll(call.functionArgument()),
              position);
      case TrimFunctionContext trim -> {
        Syntax.refuseIfPresent(trim.FROM(), "trim() with FROM", trim);
        yield new Expression.FunctionCall(
            "trim", false, List.of(convert(trim.trimSource)), position);
      }
      case CaseExpressionContext searched -> {
        List<Expression> operands = new ArrayList<>();
        for (CaseAlternativeContext alternative : searched.caseAlternative()) {
          operands.addAll(convertAll(alternative.expression()));
        }
        operands.add(convertOrDefault(searched.expression(), NULL, context));
        yield new Expression.Operation(Operator.CASE, operands, position);
      }
      case ExtendedCaseExpressionContext simple -> convertSimpleCase(simple);
      case ListComprehensionContext list ->
          new Expression.Iteration(
              Expression.IterationKind.LIST,
              Syntax.getName(list.variable()),
              convert(list.expression(0)),
              convertOrDefault(list.whereExp, true, list),
              convert(list.barExp == null ? list.variable() : list.barExp),
              position);
      case ListItemsPredicateContext quantifier -> {
        if (quantifier.whereExp == null) {
          throw new CypherException(
              ErrorKind.UNEXPECTED_SYNTAX, "A list quantifier needs WHERE", position);
        }
        yield new Expression.Iteration(
            Expression.IterationKind.valueOf(
                quantifier.getStart().getText().toUpperCase(Locale.ROOT)),
            Syntax.getName(quantifier.variable()),
            convert(quantifier.inExp),
            convert(quantifier.whereExp),
            convert(quantifier.variable()),
            position);
      }
      case ReduceExpressionContext reduce ->
          new Expression.Reduce(
              Syntax.getName(reduce.variable(0)),
              convert(reduce.expression(0)),
              Syntax.getName(reduce.variable(1)),
              convert(reduce.expression(1)),
              convert(reduce.expression(2)),
              position);
      case PatternExpressionContext pattern ->
          new Expression.PatternPredicate(
              patterns.convertChain(null, PathPattern.Selector.ALL, pattern.pathPatternNonEmpty()),
              position);
      case PatternComprehensionContext comprehension ->
          collectMatches(
              patterns.convertChain(
                  Syntax.getOptionalName(comprehension.variable()),
                  PathPattern.Selector.ALL,
                  comprehension.pathPatternNonEmpty()),
              convertOrDefault(comprehension.whereExp, true, context),
              convert(comprehension.barExp));
      case ShortestPathExpressionContext shortest -> {
        PathPattern pattern =
            patterns.convertShortestPath(PATH_VARIABLE, shortest.shortestPathPattern());
        Expression paths =
            collectMatches(pattern, null, new Expression.Variable(PATH_VARIABLE, position));
        yield pattern.selector() == PathPattern.Selector.SHORTEST
            ? new Expression.FunctionCall("head", false, List.of(paths), position)
            : paths;
      }
      case ExistsExpressionContext _ -> convertSubquery(Expression.SubqueryKind.EXISTS, context);
      case CountExpressionContext _ -> convertSubquery(Expression.SubqueryKind.COUNT, context);
      case CollectExpressionContext _ -> throw Syntax.createUnsupported("COLLECT {}", context);
      default -> throw Syntax.createUnsupported(context.getStart().getText() + "()", context);
    };
  }

  private Expression convertMapProjection(MapProjectionContext context) {
    Expression.Variable subject = convertVariable(context.variable());
    Map<String, Expression> entries = new LinkedHashMap<>();
    boolean allProperties = false;
    for (MapProjectionElementContext element : context.mapProjectionElement()) {
      if (element.expression() != null) {
        entries.put(Syntax.getName(element.propertyKeyName()), convert(element.expression()));
      } else if (element.property() != null) {
        String name = Syntax.getName(element.property().propertyKeyName());
        entries.put(name, new Expression.Property(subject, name, Syntax.getPosition(element)));
      } else if (element.variable() != null) {
        entries.put(Syntax.getName(element.variable()), convertVariable(element.variable()));
      } else {
        allProperties = true;
      }
    }
    return new Expression.MapProjection(
        subject,
        allProperties,
        new Expression.MapLiteral(entries, subject.position()),
        subject.position());
  }

  private Expression convertSimpleCase(ExtendedCaseExpressionContext context) {
    List<Expression> operands = new ArrayList<>();
    operands.add(convert(context.expression(0)));
    for (ExtendedCaseAlternativeContext alternative : context.extendedCaseAlternative()) {
      if (alternative.extendedWhen().size() > 1
          || !(alternative.extendedWhen(0) instanceof WhenEqualsContext candidate)) {
        throw Syntax.createUnsupported(
            "WHEN with a comparison operator or several values", alternative);
      }
      operands.add(convert(candidate.expression()));
      operands.add(convert(alternative.expression()));
    }
    operands.add(convertOrDefault(context.elseExp, NULL, context));
    return new Expression.Operation(Operator.SIMPLE_CASE, operands, Syntax.getPosition(context));
  }

  private Expression convertSubquery(Expression.SubqueryKind kind, ParserRuleContext context) {
    Syntax.refuseIfPresent(
        context.getRuleContext(MatchModeContext.class, 0), "A match mode", context);
    Position position = Syntax.getPosition(context);
    RegularQueryContext query = context.getRuleContext(RegularQueryContext.class, 0);
    return new Expression.Subquery(
        kind,
        query != null
            ? queryConverter.apply(query)
            : Query.of(
                new Clause.Match(
                    false,
                    patterns.convertPatterns(context.getRuleContext(PatternListContext.class, 0)),
                    convertWhere(context.getRuleContext(WhereClauseContext.class, 0)),
                    position)),
        position);
  }

  private static Expression collectMatches(
      PathPattern pattern, @Nullable Expression where, Expression element) {
    Position position = pattern.position();
    Clause.Projection projection =
        new Clause.Projection(
            false,
            false,
            List.of(new Clause.Item(element, "\0element", true)),
            List.of(),
            null,
            null);
    return new Expression.Subquery(
        Expression.SubqueryKind.COLLECT,
        Query.of(
            new Clause.Match(false, List.of(pattern), where, position),
            new Clause.Return(projection, position)),
        position);
  }

  private Expression convertOrDefault(
      @Nullable ExpressionContext context, Object defaultValue, ParserRuleContext parent) {
    return context == null
        ? new Expression.Literal(defaultValue, Syntax.getPosition(parent))
        : convert(context);
  }

  private static Expression createOperation(
      Operator operator, ParserRuleContext context, Expression... operands) {
    return new Expression.Operation(operator, List.of(operands), Syntax.getPosition(context));
  }
}
