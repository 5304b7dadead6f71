package io.raftgraph.cypher.parser;

import io.raftgraph.cypher.ast.Expression;
import io.raftgraph.cypher.ast.HopRange;
import io.raftgraph.cypher.ast.Labels;
import io.raftgraph.cypher.ast.PathPattern;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.value.Direction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.LabelExpression2Context;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.LabelExpression3Context;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.LabelExpressionContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.LabelNameContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.NodePatternContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.PathLengthContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.PatternContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.PatternListContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.PropertiesContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.RelationshipPatternContext;
import org.neo4j.cypher.internal.parser.v5.Cypher5Parser.ShortestPathPatternContext;

/** Converts patterns and label expressions. */
final class PatternConverter {
  private final Function<PropertiesContext, Expression> propertiesConverter;

  PatternConverter(Function<PropertiesContext, Expression> propertiesConverter) {
    this.propertiesConverter = propertiesConverter;
  }

  List<PathPattern> convertPatterns(PatternListContext context) {
    return context.pattern().stream().map(this::convertPattern).toList();
  }

  PathPattern convertPattern(PatternContext context) {
    Syntax.refuseIfPresent(context.selector(), "A path selector such as SHORTEST or ANY", context);
    String variable = Syntax.getOptionalName(context.variable());
    ShortestPathPatternContext shortest = context.anonymousPattern().shortestPathPattern();
    return shortest == null
        ? convertChain(
            variable, PathPattern.Selector.ALL, context.anonymousPattern().patternElement())
        : convertShortestPath(variable, shortest);
  }

  PathPattern convertShortestPath(@Nullable String variable, ShortestPathPatternContext context) {
    return convertChain(
        variable,
        context.SHORTEST_PATH() != null
            ? PathPattern.Selector.SHORTEST
            : PathPattern.Selector.ALL_SHORTEST,
        context.patternElement());
  }

  /** Converts a rule whose children are alternating vertex and edge patterns. */
  PathPattern convertChain(
      @Nullable String variable, PathPattern.Selector selector, ParserRuleContext context) {
    List<PathPattern.VertexPattern> vertices = new ArrayList<>();
    List<PathPattern.EdgePattern> edges = new ArrayList<>();
    for (ParserRuleContext child : context.getRuleContexts(ParserRuleContext.class)) {
      switch (child) {
        case NodePatternContext vertex -> vertices.add(convertVertex(vertex));
        case RelationshipPatternContext edge -> edges.add(convertEdge(edge));
        default ->
            throw Syntax.createUnsupported("A quantified or parenthesized path pattern", child);
      }
    }
    if (vertices.size() != edges.size() + 1) {
      throw new CypherException(
          ErrorKind.UNEXPECTED_SYNTAX,
          "Adjacent node patterns need a relationship or a comma between them",
          Syntax.getPosition(context));
    }
    return new PathPattern(variable, selector, vertices, edges, Syntax.getPosition(context));
  }

  private PathPattern.VertexPattern convertVertex(NodePatternContext context) {
    Syntax.refuseIfPresent(context.expression(), "WHERE inside a node pattern", context);
    return new PathPattern.VertexPattern(
        Syntax.getOptionalName(context.variable()),
        convertLabels(context.labelExpression()),
        convertProperties(context.properties()),
        Syntax.getPosition(context));
  }

  private PathPattern.EdgePattern convertEdge(RelationshipPatternContext context) {
    Syntax.refuseIfPresent(context.expression(), "WHERE inside a relationship pattern", context);
    boolean incoming = context.leftArrow() != null;
    boolean outgoing = context.rightArrow() != null;
    Direction direction =
        incoming == outgoing ? Direction.BOTH : incoming ? Direction.IN : Direction.OUT;
    Labels labels = convertLabels(context.labelExpression());
    if (labels.names().size() > 1 && !labels.disjunction()) {
      throw new CypherException(
          ErrorKind.INVALID_RELATIONSHIP_PATTERN,
          "A relationship has one type; separate alternatives with |",
          Syntax.getPosition(context));
    }
    return new PathPattern.EdgePattern(
        Syntax.getOptionalName(context.variable()),
        labels,
        direction,
        convertHops(context.pathLength()),
        convertProperties(context.properties()),
        Syntax.getPosition(context));
  }

  private @Nullable Expression convertProperties(@Nullable PropertiesContext context) {
    return context == null ? null : propertiesConverter.apply(context);
  }

  private static @Nullable HopRange convertHops(@Nullable PathLengthContext context) {
    if (context == null) {
      return null;
    }
    if (context.single != null) {
      return new HopRange(parseHops(context.single), parseHops(context.single));
    }
    return new HopRange(
        context.from == null ? 1 : parseHops(context.from),
        context.to == null ? HopRange.UNBOUNDED : parseHops(context.to));
  }

  private static int parseHops(Token token) {
    return (int) Math.min(Syntax.parseInteger("", token), HopRange.UNBOUNDED);
  }

  static Labels convertLabels(@Nullable LabelExpressionContext context) {
    if (context == null) {
      return Labels.ANY;
    }
    Syntax.refuseIfPresent(context.IS(), "IS before a label", context);
    List<LabelExpression3Context> alternatives = context.labelExpression4().labelExpression3();
    List<String> names = new ArrayList<>();
    for (LabelExpression3Context alternative : alternatives) {
      if (alternatives.size() > 1) {
        Syntax.refuseIfPresent(
            alternative.labelExpression2(1),
            "A label expression that mixes | with : or &",
            context);
      }
      for (LabelExpression2Context label : alternative.labelExpression2()) {
        if (!(label.getChild(0) instanceof LabelNameContext name)) {
          throw Syntax.createUnsupported("A label expression with !, %, $ or parentheses", label);
        }
        names.add(Syntax.getName(name));
      }
    }
    return new Labels(names, alternatives.size() > 1);
  }
}
