package io.raftgraph.cypher.semantic;

import io.raftgraph.cypher.ast.Clause;
import io.raftgraph.cypher.ast.Expression;
import io.raftgraph.cypher.ast.HopRange;
import io.raftgraph.cypher.ast.Operator;
import io.raftgraph.cypher.ast.PathPattern;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.error.Position;
import io.raftgraph.cypher.value.StaticType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Binds the patterns of one {@code MATCH} or {@code MERGE}, and declares their variables. */
final class MatchBinder {
  /** The planner's time grows with the square of the vertices, times the predicates. */
  private static final int MAX_VERTEX_PATTERNS = 100;

  private static final int MAX_PREDICATES = 500;

  private final Symbols symbols;
  private final ExpressionBinder expressions;
  private final Scope scope;
  private final Set<Integer> edgeSlots = new HashSet<>();
  private final List<Term> predicates = new ArrayList<>();

  MatchBinder(Symbols symbols, ExpressionBinder expressions, Scope scope) {
    this.symbols = symbols;
    this.expressions = expressions;
    this.scope = scope;
  }

  BoundClause.Match bind(Clause.Match match) {
    List<BoundClause.Chain> chains = new ArrayList<>();
    for (PathPattern pattern : match.patterns()) {
      chains.add(declareChain(pattern));
    }
    for (int i = 0; i < chains.size(); i++) {
      addPredicates(match.patterns().get(i), chains.get(i));
    }
    predicates.addAll(expressions.bindWhere(match.where(), scope));
    if (chains.stream().mapToInt(chain -> chain.vertexSlots().size()).sum() > MAX_VERTEX_PATTERNS
        || predicates.size() > MAX_PREDICATES) {
      throw new CypherException(
          ErrorKind.STATEMENT_TOO_COMPLEX,
          "One MATCH has at most "
              + MAX_VERTEX_PATTERNS
              + " node patterns and "
              + MAX_PREDICATES
              + " predicates",
          match.position());
    }
    return new BoundClause.Match(match.optional(), chains, predicates);
  }

  private BoundClause.Chain declareChain(PathPattern pattern) {
    List<Integer> vertexSlots = new ArrayList<>();
    List<BoundClause.Link> links = new ArrayList<>();
    for (PathPattern.VertexPattern vertex : pattern.vertices()) {
      vertexSlots.add(declareElement(vertex.variable(), StaticType.VERTEX, vertex.position()));
    }
    for (PathPattern.EdgePattern edge : pattern.edges()) {
      links.add(declareLink(edge, pattern));
    }
    return new BoundClause.Chain(
        pattern.selector(),
        vertexSlots,
        links,
        declarePath(
            pattern,
            vertexSlots.getFirst(),
            links.stream().map(BoundClause.Link::slot).toList(),
            symbols,
            scope));
  }

  static BoundClause.@Nullable Assignment declarePath(
      PathPattern pattern,
      int startSlot,
      List<Integer> segmentSlots,
      Symbols symbols,
      Scope scope) {
    if (pattern.selector() != PathPattern.Selector.ALL && pattern.edges().size() != 1) {
      throw new CypherException(
          ErrorKind.INVALID_RELATIONSHIP_PATTERN,
          "A shortest path needs exactly one relationship pattern",
          pattern.position());
    }
    if (pattern.variable() == null) {
      return null;
    }
    int slot = symbols.allocateSlot(StaticType.PATH, pattern.position());
    scope.declareNew(pattern.variable(), slot, pattern.position());
    return new BoundClause.Assignment(
        slot,
        new Term.PathOf(
            new Term.Slot(startSlot), segmentSlots.stream().<Term>map(Term.Slot::new).toList()));
  }

  private BoundClause.Link declareLink(PathPattern.EdgePattern edge, PathPattern pattern) {
    HopRange hops = edge.hops();
    if (hops != null
        && Math.max(hops.min(), hops.max() == HopRange.UNBOUNDED ? 0 : hops.max())
            > HopRange.MAX_HOPS) {
      throw new CypherException(
          ErrorKind.STATEMENT_TOO_COMPLEX,
          "A variable-length relationship has at most " + HopRange.MAX_HOPS + " hops",
          edge.position());
    }
    if (pattern.selector() != PathPattern.Selector.ALL) {
      if (hops == null || hops.min() > 1) {
        throw CypherException.createUnsupported(
            "A shortest path without a hop range that starts at 0 or 1", edge.position());
      }
      if (edge.variable() != null && scope.findSlot(edge.variable(), edge.position()) != null) {
        throw Scope.createAlreadyBound(edge.variable(), edge.position());
      }
    }
    int slot =
        declareElement(
            edge.variable(),
            hops == null ? StaticType.EDGE : StaticType.EDGE.toList(),
            edge.position());
    if (!edgeSlots.add(slot)) {
      throw new CypherException(
          ErrorKind.RELATIONSHIP_UNIQUENESS_VIOLATION,
          "One pattern cannot use a relationship variable twice",
          edge.position());
    }
    if (edge.properties() != null || pattern.variable() != null) {
      symbols.referenceSlot(slot);
    }
    return new BoundClause.Link(slot, edge.direction(), new TreeSet<>(edge.labels().names()), hops);
  }

  private int declareElement(@Nullable String name, StaticType type, Position position) {
    Integer boundSlot = name == null ? null : scope.findSlot(name, position);
    if (name != null && boundSlot != null) {
      return referenceElement(name, boundSlot, type, position, symbols);
    }
    int slot = symbols.allocateSlot(type, position);
    if (name != null) {
      scope.declare(name, slot);
    }
    return slot;
  }

  static int referenceElement(
      String name, int slot, StaticType type, Position position, Symbols symbols) {
    StaticType declaredType = symbols.referenceSlot(slot).type();
    if (!declaredType.mayBe(type)
        || !declaredType
            .getElementType()
            .mayBe(type.equals(StaticType.EDGE.toList()) ? StaticType.EDGE : StaticType.ANY)) {
      throw new CypherException(
          ErrorKind.VARIABLE_TYPE_CONFLICT,
          "The variable "
              + CypherException.quote(name)
              + " is declared as "
              + declaredType
              + " and used as "
              + type,
          position);
    }
    return slot;
  }

  private void addPredicates(PathPattern pattern, BoundClause.Chain chain) {
    for (int i = 0; i < pattern.vertices().size(); i++) {
      PathPattern.VertexPattern vertex = pattern.vertices().get(i);
      Term subject = new Term.Slot(chain.vertexSlots().get(i));
      symbols.referenceLabels(StaticType.VERTEX, vertex.labels().names());
      if (!vertex.labels().names().isEmpty()) {
        predicates.add(ExpressionBinder.createLabelTest(subject, vertex.labels()));
      }
      predicates.addAll(bindEqualities(subject, StaticType.VERTEX, vertex.properties()));
      if (vertex.properties() instanceof Expression.MapLiteral map) {
        int slot = chain.vertexSlots().get(i);
        map.entries().keySet().forEach(name -> symbols.referenceSlotProperty(slot, name));
      }
    }
    for (int i = 0; i < pattern.edges().size(); i++) {
      PathPattern.EdgePattern edge = pattern.edges().get(i);
      Term subject = new Term.Slot(chain.links().get(i).slot());
      symbols.referenceLabels(StaticType.EDGE, edge.labels().names());
      if (edge.hops() == null) {
        predicates.addAll(bindEqualities(subject, StaticType.EDGE, edge.properties()));
      } else if (edge.properties() != null) {
        Term.Slot element = new Term.Slot(symbols.allocateSlot(StaticType.EDGE, edge.position()));
        for (Term equality : bindEqualities(element, StaticType.EDGE, edge.properties())) {
          predicates.add(
              new Term.Iteration(
                  Expression.IterationKind.ALL, element.index(), subject, equality, element));
        }
      }
    }
  }

  private List<Term> bindEqualities(
      Term subject, StaticType subjectType, @Nullable Expression properties) {
    if (properties == null) {
      return List.of();
    }
    if (!(properties instanceof Expression.MapLiteral map)) {
      throw new CypherException(
          ErrorKind.INVALID_PARAMETER_USE,
          "A parameter cannot be the property map of a pattern to match; write {name: $map.name}",
          properties.position());
    }
    map.entries().keySet().forEach(name -> symbols.referenceProperty(subjectType, name));
    List<Term> equalities = new ArrayList<>();
    map.entries()
        .forEach(
            (name, value) ->
                equalities.add(
                    new Term.Operation(
                        Operator.EQUAL,
                        List.of(
                            new Term.Property(subject, name),
                            expressions.bind(value, scope).term()))));
    return equalities;
  }
}
