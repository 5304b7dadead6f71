package io.raftgraph.graph.schema;

import com.google.protobuf.ByteString;
import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.mutation.Rejection;
import io.raftgraph.graph.mutation.Rejection.RejectedException;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexIds;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.Mutation.KindCase;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.WindowLimit;
import org.jspecify.annotations.Nullable;

/** Applies a {@link ShardSchema} to the mutations that a leader evaluates. Not thread-safe. */
public final class SchemaEnforcer {
  private final PropertyReader property = new PropertyReader();
  private final Slice vertexLabel = new Slice();
  private final Slice noProperties = new Slice();

  private ShardSchema rules = ShardSchema.INITIAL;
  private boolean isStrict;

  /** Null for an empty schema. */
  private @Nullable ElementChecker acceptedChecker;

  private @Nullable ElementChecker candidateChecker;

  /** How a put of the present request violates the candidate. */
  private @Nullable String stagedViolation;

  public ShardSchema getRules() {
    return rules;
  }

  /** Drops all references to earlier mutations. */
  public void releaseBuffers() {
    property.release();
    vertexLabel.release();
    setRules(rules);
  }

  public void setRules(ShardSchema newRules) {
    rules = newRules;
    CompiledSchema accepted = rules.state().accepted();
    CompiledSchema candidate = rules.state().candidate();
    isStrict = accepted.isStrict();
    acceptedChecker = accepted.equals(CompiledSchema.EMPTY) ? null : new ElementChecker(accepted);
    candidateChecker =
        candidate == null || !rules.violation().isEmpty() ? null : new ElementChecker(candidate);
    stagedViolation = null;
  }

  /**
   * Checks the labels and property names of {@code mutation} that {@link #checkPut} does not see.
   *
   * @throws RejectedException if the schema is strict and does not declare one
   */
  public void checkNames(MutationView mutation) {
    if (isStrict && acceptedChecker != null) {
      checkStrictNames(acceptedChecker, mutation);
    }
  }

  /**
   * Returns the properties to store for {@code put}, given {@code after}, the result of its merge
   * and increments.
   *
   * @throws RejectedException if the element must not be stored
   */
  public Slice checkPut(MutationView put, Slice after) {
    Slice stored =
        acceptedChecker == null || checkElement(acceptedChecker, put, after) == null
            ? after
            : widenOrReject(acceptedChecker, put, after);
    if (candidateChecker != null && stagedViolation == null) {
      String violation = checkElement(candidateChecker, put, stored);
      if (violation != null && rules.isPrepared()) {
        // Logs no outcome, so the coordinator retries until the candidate is decided.
        throw new RejectedException(Rejection.DELETION_IN_PROGRESS);
      }
      stagedViolation = violation;
    }
    return stored;
  }

  /**
   * Returns the rules to log with the present request if it violates the candidate, and otherwise
   * null.
   */
  public @Nullable ShardSchema findStagedRules() {
    return stagedViolation == null ? null : new ShardSchema(rules.state(), false, stagedViolation);
  }

  /** Forgets the puts of a request that is rolled back. */
  public void discardStagedRules() {
    stagedViolation = null;
  }

  private Slice widenOrReject(ElementChecker checker, MutationView put, Slice after) {
    LabelSchema label = rules.state().accepted().findLabel(getKind(put), getLabel(put));
    Slice widened = label == null ? after : IntegerWidening.widenIntegers(label, after);
    rejectViolation(checkElement(checker, put, widened));
    if (widened.length() > Limits.MAX_PROPERTIES_BYTES) {
      throw new RejectedException(Rejection.PROPERTIES_TOO_LARGE);
    }
    return widened;
  }

  private void checkStrictNames(ElementChecker checker, MutationView mutation) {
    if (!mutation.isPut()) {
      rejectViolation(checkElement(checker, mutation, noProperties));
    } else {
      for (property.wrap(mutation.properties); property.next(); ) {
        if (property.kind() == Property.KindCase.KIND_NOT_SET) {
          checkPropertyName(checker, mutation, property.name());
        }
      }
    }
    if (mutation.kind == KindCase.DELETE_EDGES) {
      for (ByteString label : mutation.parseSelector().getLabelsList().asByteStringList()) {
        rejectViolation(checker.checkLabel(ElementKind.EDGE, Slice.of(label.toByteArray())));
      }
    }
    if (!mutation.filter.isEmpty()) {
      checkFilter(checker, mutation, mutation.filter.parseMessage(Filter.parser()));
    }
    if (!mutation.windowLimits.isEmpty()) {
      for (WindowLimit limit : mutation.parseWindowLimits()) {
        if (limit.hasMaxSum()) {
          checkPropertyName(checker, mutation, Slice.of(limit.getProperty()));
        }
      }
    }
  }

  private void checkFilter(ElementChecker checker, MutationView mutation, Filter filter) {
    if (!filter.getProperty().isEmpty()) {
      checkPropertyName(checker, mutation, Slice.of(filter.getProperty()));
    }
    filter.getAndList().forEach(operand -> checkFilter(checker, mutation, operand));
    filter.getOr().getFiltersList().forEach(operand -> checkFilter(checker, mutation, operand));
    if (filter.hasNot()) {
      checkFilter(checker, mutation, filter.getNot());
    }
  }

  private void checkPropertyName(ElementChecker checker, MutationView mutation, Slice name) {
    rejectViolation(checker.checkPropertyName(getKind(mutation), getLabel(mutation), name));
  }

  private Slice getLabel(MutationView mutation) {
    return mutation.isEdge() ? mutation.label : VertexIds.getLabel(mutation.vertex, vertexLabel);
  }

  private static ElementKind getKind(MutationView mutation) {
    return mutation.isEdge() ? ElementKind.EDGE : ElementKind.VERTEX;
  }

  private static @Nullable String checkElement(
      ElementChecker checker, MutationView mutation, Slice properties) {
    return mutation.isEdge()
        ? checker.checkEdge(mutation.vertex, mutation.label, mutation.target, properties)
        : checker.checkVertex(mutation.vertex, properties);
  }

  private static void rejectViolation(@Nullable String violation) {
    if (violation != null) {
      throw new RejectedException(Rejection.SCHEMA_VIOLATION, violation);
    }
  }
}
