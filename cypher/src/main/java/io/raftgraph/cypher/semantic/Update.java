package io.raftgraph.cypher.semantic;

/** One step of a writing clause, applied once per row. */
public sealed interface Update {
  record CreateVertex(int slot, String label, Term properties) implements Update {}

  record CreateEdge(int slot, int sourceSlot, String label, int targetSlot, Term properties)
      implements Update {}

  record AssignPath(BoundClause.Assignment path) implements Update {}

  record SetProperties(Term target, Term properties, boolean replace) implements Update {}

  record Delete(Term target, boolean detach) implements Update {}
}
