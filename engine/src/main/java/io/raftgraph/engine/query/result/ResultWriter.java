package io.raftgraph.engine.query.result;

import io.raftgraph.engine.query.execution.QueryExecution;
import org.jspecify.annotations.Nullable;

/**
 * Adds the vertices, edges, paths or groups of a result to the response, and responds when it is
 * run.
 */
public final class ResultWriter implements Runnable {
  private final QueryExecution execution;
  private final int fieldNumber;
  private final @Nullable ElementSelector selector;
  private int fieldOffset;
  private int elementOffset;

  public ResultWriter(
      QueryExecution execution, int fieldNumber, @Nullable ResultSelection selection) {
    this.execution = execution;
    this.fieldNumber = fieldNumber;
    this.selector = selection == null ? null : new ElementSelector(selection);
  }

  boolean hasSelection() {
    return selector != null;
  }

  /** Starts an element, whose fields the caller then appends to the response. */
  public void beginElement() {
    fieldOffset = execution.getResponse().size();
    elementOffset = execution.getResponse().beginDelimitedField(fieldNumber);
  }

  public void endElement() {
    execution.getResponse().endDelimited(elementOffset);
    selectElement(fieldOffset);
  }

  /** Applies the selection to the last field of the response, which begins at {@code offset}. */
  public void selectElement(int offset) {
    if (selector != null) {
      execution.getBudget().addMemory(selector.takeElement(execution.getResponse(), offset));
      execution.getBudget().checkMemory();
    }
  }

  @Override
  public void run() {
    if (selector == null) {
      execution.respond();
      return;
    }
    ElementSelector elements = selector;
    elements.writeResultCount(execution.getResponse());
    execution.forEachIndex(
        elements.getHeldCount(),
        _ -> execution.getBudget().addMemory(-elements.writeFirstElement(execution.getResponse())),
        execution::respond);
  }
}
