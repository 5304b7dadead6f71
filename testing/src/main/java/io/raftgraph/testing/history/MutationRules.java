package io.raftgraph.testing.history;

import com.google.protobuf.Message;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.Mutation;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Evaluates the conditions of a mutation, and which edges it deletes in steps. */
final class MutationRules {
  private MutationRules() {}

  /** Returns whether the conditions of {@code mutation} hold in {@code state}; null is absent. */
  static boolean satisfiesConditions(Mutation mutation, @Nullable Change state) {
    Message kind = (Message) mutation.getAllFields().values().iterator().next();
    return kind.getAllFields().entrySet().stream()
        .allMatch(
            field ->
                switch (field.getKey().getName()) {
                  case "expected_version" ->
                      (long) field.getValue() == WriteChecker.getVersion(state);
                  case "if_exists" -> state != null;
                  case "if_match" ->
                      WorkloadFilters.matchesState(
                          (Filter) field.getValue(),
                          Objects.requireNonNullElse(state, Change.getDefaultInstance()));
                  default -> true;
                });
  }

  static boolean isErasure(Mutation mutation) {
    return mutation.getDeleteVertex().getErase()
        || mutation.getDeleteEdge().getErase()
        || mutation.getDeleteEdges().getErase();
  }

  /**
   * Returns whether {@code mutation} selects {@code half}, which has the edge of {@code change}.
   */
  static boolean selectsHalf(Mutation mutation, ElementId half, Change change) {
    if (half.kind() == ElementId.Kind.VERTEX) {
      return false;
    }
    if (mutation.hasDeleteVertex()) {
      return half.owner().equals(mutation.getDeleteVertex().getVertex());
    }
    DeleteEdges delete = mutation.getDeleteEdges();
    long timestampMs = change.getEdge().getTimestampMs();
    return half.owner().equals(delete.getVertex())
        && delete.getDirection()
            != (half.kind() == ElementId.Kind.OUT_HALF
                ? DeleteEdges.Direction.IN
                : DeleteEdges.Direction.OUT)
        && (delete.getLabelsCount() == 0 || delete.getLabelsList().contains(half.label()))
        && (!delete.hasFromMs() || delete.getFromMs() <= timestampMs)
        && (!delete.hasToMs() || timestampMs < delete.getToMs());
  }
}
