package io.raftgraph.server.cypher.store;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.protocol.v1.Property;
import java.util.List;
import java.util.Map;

/**
 * Decodes the properties of the elements of one call, and checks that the statement has room for
 * each. A small property takes over ten times its encoded size.
 */
final class PropertyDecoder {
  /** The heap sizes without text. */
  private static final int ELEMENT_BYTES = 160;

  private static final int PROPERTY_BYTES = 96;
  private static final int LIST_VALUE_BYTES = 28;

  private final Budget budget;
  private long estimatedBytes;

  PropertyDecoder(Budget budget) {
    this.budget = budget;
  }

  /** Counts an element's text, which is at most its encoding. */
  void addEncodedBytes(int byteCount) {
    estimatedBytes += byteCount;
  }

  Map<String, Object> decodeProperties(List<Property> properties) {
    estimatedBytes += ELEMENT_BYTES;
    for (Property property : properties) {
      estimatedBytes +=
          PROPERTY_BYTES + (long) LIST_VALUE_BYTES * property.getListValue().getValuesCount();
    }
    budget.checkAllocation((double) estimatedBytes);
    return Messages.fromProperties(properties);
  }

  long getEstimatedBytes() {
    return estimatedBytes;
  }
}
