package io.raftgraph.engine.query.result;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.query.execution.QueryBudget;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Adds the vertices, edges, paths or groups of a result to the response, and responds when it is
 * run. With a {@link ResultSelection}, it takes each element back out of the response, and holds
 * only the first {@code result_limit} in the requested order.
 */
public final class ResultWriter implements Runnable {
  /** The estimated heap size of a held element without its bytes, and of each of its sort keys. */
  private static final int OBJECT_BYTES = 128;

  private record Element(List<Slice> values, long sequence, byte[] field) {
    /** A sort key may be a copy of a part of the field. */
    long getMemoryBytes() {
      return OBJECT_BYTES * (1L + values.size()) + 2L * field.length;
    }
  }

  private final QueryExecution execution;
  private final int fieldNumber;
  private final @Nullable ResultSelection selection;
  private final @Nullable SortedSet<Element> elements;
  private int fieldOffset;
  private int elementOffset;
  private long matchCount;

  public ResultWriter(
      QueryExecution execution, int fieldNumber, @Nullable ResultSelection selection) {
    this.execution = execution;
    this.fieldNumber = fieldNumber;
    this.selection = selection;
    this.elements =
        selection == null
            ? null
            : new TreeSet<>(
                Comparator.comparing(Element::values, selection::compareElements)
                    .thenComparingLong(Element::sequence));
  }

  boolean hasSelection() {
    return selection != null;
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
    if (selection != null && elements != null) {
      WireWriter response = execution.getResponse();
      holdElement(
          selection, elements, Arrays.copyOfRange(response.array(), offset, response.size()));
      response.truncate(offset);
    }
  }

  private void holdElement(
      ResultSelection criteria, SortedSet<Element> heldElements, byte[] field) {
    List<Slice> values = criteria.readValues(Varints.wrapDelimited(field, 1, new Slice()));
    if (!criteria.acceptsElement(values)) {
      return;
    }
    Element element = new Element(values, matchCount++, field);
    if (heldElements.size() == criteria.getLimit()
        && criteria.compareElements(values, heldElements.last().values()) >= 0) {
      return;
    }
    heldElements.add(element);
    QueryBudget budget = execution.getBudget();
    budget.addMemory(element.getMemoryBytes());
    if (heldElements.size() > criteria.getLimit()) {
      budget.addMemory(-heldElements.removeLast().getMemoryBytes());
    }
    budget.checkMemory();
  }

  @Override
  public void run() {
    if (elements == null) {
      execution.respond();
    } else {
      execution
          .getResponse()
          .writeVarintField(TraverseResponse.RESULT_COUNT_FIELD_NUMBER, matchCount);
      execution.forEachIndex(elements.size(), _ -> writeFirstElement(), execution::respond);
    }
  }

  private void writeFirstElement() {
    Element element = requireNonNull(elements).removeFirst();
    execution.getBudget().addMemory(-element.getMemoryBytes());
    execution.getResponse().writeRaw(element.field);
  }
}
