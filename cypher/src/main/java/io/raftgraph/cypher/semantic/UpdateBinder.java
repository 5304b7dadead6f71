package io.raftgraph.cypher.semantic;

import io.raftgraph.cypher.ast.Clause;
import io.raftgraph.cypher.ast.Expression;
import io.raftgraph.cypher.ast.PathPattern;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.error.Position;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.value.Direction;
import io.raftgraph.cypher.value.StaticType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Binds the writing clauses. */
final class UpdateBinder {
  private final Symbols symbols;
  private final ExpressionBinder expressions;

  UpdateBinder(Symbols symbols, ExpressionBinder expressions) {
    this.symbols = symbols;
    this.expressions = expressions;
  }

  BoundClause bindCreate(Clause.Create create, Scope scope) {
    List<Update> updates = new ArrayList<>();
    for (PathPattern pattern : create.patterns()) {
      for (PathPattern.EdgePattern edge : pattern.edges()) {
        checkNewEdge(edge, scope);
        if (edge.direction() == Direction.BOTH) {
          throw new CypherException(
              ErrorKind.REQUIRES_DIRECTED_RELATIONSHIP,
              "CREATE needs a directed relationship",
              edge.position());
        }
      }
      List<Integer> vertexSlots = new ArrayList<>();
      for (PathPattern.VertexPattern vertex : pattern.vertices()) {
        Integer slot = findBoundVertex(vertex, pattern, scope);
        if (slot == null) {
          slot = symbols.allocateSlot(StaticType.VERTEX, vertex.position());
          updates.add(bindVertex(vertex, slot, scope));
          if (vertex.variable() != null) {
            scope.declare(vertex.variable(), slot);
          }
        }
        vertexSlots.add(slot);
      }
      List<Integer> edgeSlots = new ArrayList<>();
      for (PathPattern.EdgePattern edge : pattern.edges()) {
        int slot = symbols.allocateSlot(StaticType.EDGE, edge.position());
        updates.add(
            bindEdge(
                edge,
                slot,
                vertexSlots.get(edgeSlots.size()),
                vertexSlots.get(edgeSlots.size() + 1),
                scope));
        if (edge.variable() != null) {
          scope.declareNew(edge.variable(), slot, edge.position());
        }
        edgeSlots.add(slot);
      }
      checkSelector(pattern);
      BoundClause.Assignment path =
          MatchBinder.declarePath(pattern, vertexSlots.getFirst(), edgeSlots, symbols, scope);
      if (path != null) {
        updates.add(new Update.AssignPath(path));
      }
    }
    return new BoundClause.Write(updates);
  }

  BoundClause bindMerge(Clause.Merge merge, Scope scope) {
    PathPattern pattern = merge.pattern();
    checkSelector(pattern);
    pattern.edges().forEach(edge -> checkNewEdge(edge, scope));
    Scope outer = scope.copy();
    BoundClause.Match match =
        new MatchBinder(symbols, expressions, scope)
            .bind(new Clause.Match(false, List.of(pattern), null, merge.position()));
    BoundClause.Chain chain = match.chains().getFirst();
    List<Update> creation = new ArrayList<>();
    for (int i = 0; i < pattern.vertices().size(); i++) {
      PathPattern.VertexPattern vertex = pattern.vertices().get(i);
      if (findBoundVertex(vertex, pattern, outer) == null) {
        creation.add(bindVertex(vertex, chain.vertexSlots().get(i), outer));
        if (vertex.variable() != null) {
          outer.declare(vertex.variable(), chain.vertexSlots().get(i));
        }
      }
    }
    for (int i = 0; i < pattern.edges().size(); i++) {
      creation.add(
          bindEdge(
              pattern.edges().get(i),
              chain.links().get(i).slot(),
              chain.vertexSlots().get(i),
              chain.vertexSlots().get(i + 1),
              outer));
    }
    if (chain.path() != null) {
      creation.add(new Update.AssignPath(chain.path()));
    }
    return new BoundClause.Merge(
        match,
        creation,
        bindSetItems(merge.onCreate(), scope),
        bindSetItems(merge.onMatch(), scope));
  }

  List<Update> bindSetItems(List<Clause.SetItem> items, Scope scope) {
    List<Update> updates = new ArrayList<>();
    for (Clause.SetItem item : items) {
      Term target = expressions.bind(item.target(), StaticType.ELEMENT, scope).term();
      updates.add(
          new Update.SetProperties(
              target,
              expressions
                  .bind(item.properties(), StaticType.MAP.or(StaticType.ELEMENT), scope)
                  .term(),
              item.replace()));
    }
    return updates;
  }

  BoundClause bindDelete(Clause.Delete delete, Scope scope) {
    List<Update> updates = new ArrayList<>();
    for (Expression target : delete.targets()) {
      if (target instanceof Expression.LabelTest) {
        throw new CypherException(
            ErrorKind.INVALID_DELETE, "DELETE cannot remove a label or a type", target.position());
      }
      updates.add(
          new Update.Delete(
              expressions.bind(target, StaticType.ELEMENT.or(StaticType.PATH), scope).term(),
              delete.detach()));
    }
    return new BoundClause.Write(updates);
  }

  /** A declared vertex may appear only as a bare endpoint. */
  private @Nullable Integer findBoundVertex(
      PathPattern.VertexPattern vertex, PathPattern pattern, Scope scope) {
    String name = vertex.variable();
    Integer slot = name == null ? null : scope.findSlot(name, vertex.position());
    if (name == null || slot == null) {
      return null;
    }
    if (pattern.edges().isEmpty()
        || !vertex.labels().names().isEmpty()
        || vertex.properties() != null) {
      throw Scope.createAlreadyBound(name, vertex.position());
    }
    return MatchBinder.referenceElement(name, slot, StaticType.VERTEX, vertex.position(), symbols);
  }

  private Update bindVertex(PathPattern.VertexPattern vertex, int slot, Scope scope) {
    List<String> labels = vertex.labels().names().stream().distinct().toList();
    if (labels.size() > 1) {
      throw new CypherException(
          ErrorKind.UNSUPPORTED,
          "A node with several labels is not supported; keep one label, and use a property for the others",
          vertex.position());
    }
    labels.forEach(label -> checkLabel(label, vertex.position()));
    return new Update.CreateVertex(
        slot,
        labels.isEmpty() ? DataMapping.NO_LABEL : labels.getFirst(),
        bindProperties(vertex.properties(), scope));
  }

  private Update bindEdge(
      PathPattern.EdgePattern edge, int slot, int leftSlot, int rightSlot, Scope scope) {
    boolean incoming = edge.direction() == Direction.IN;
    return new Update.CreateEdge(
        slot,
        incoming ? rightSlot : leftSlot,
        edge.labels().names().getFirst(),
        incoming ? leftSlot : rightSlot,
        bindProperties(edge.properties(), scope));
  }

  private Term bindProperties(@Nullable Expression properties, Scope scope) {
    return properties == null
        ? new Term.Constant(Map.of())
        : expressions.bind(properties, scope).term();
  }

  private static void checkNewEdge(PathPattern.EdgePattern edge, Scope scope) {
    if (edge.variable() != null && scope.findSlot(edge.variable(), edge.position()) != null) {
      throw Scope.createAlreadyBound(edge.variable(), edge.position());
    }
    if (edge.hops() != null) {
      throw new CypherException(
          ErrorKind.CREATING_VAR_LENGTH,
          "A variable-length relationship cannot be created",
          edge.position());
    }
    if (edge.labels().names().size() != 1) {
      throw new CypherException(
          ErrorKind.NO_SINGLE_RELATIONSHIP_TYPE,
          "A new relationship needs exactly one type",
          edge.position());
    }
    checkLabel(edge.labels().names().getFirst(), edge.position());
  }

  private static void checkLabel(String label, Position position) {
    if (label.isEmpty() || label.equals(DataMapping.NO_LABEL)) {
      throw new CypherException(
          ErrorKind.SEMANTIC_ERROR,
          "The label " + CypherException.quote(label) + " is empty or reserved",
          position);
    }
  }

  private static void checkSelector(PathPattern pattern) {
    if (pattern.selector() != PathPattern.Selector.ALL) {
      throw new CypherException(
          ErrorKind.UNEXPECTED_SYNTAX, "A shortest path cannot be created", pattern.position());
    }
  }
}
