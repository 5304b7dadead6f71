package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.EdgeSummarizer;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.PropertySource;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Accumulates the count of edges, and the exact sum, minimum and maximum of each property of a
 * {@code window_aggregates} declaration. Reusable.
 *
 * <pre>
 * summary  = edge count, property*
 * property = partial sum, kind and bits of the minimum, those of the maximum, non-number count
 * </pre>
 */
public final class PropertySummaries implements EdgeSummarizer {
  private static final int MINIMUM = ExactSums.SLOT_COUNT;
  private static final int MAXIMUM = MINIMUM + Extremes.SLOT_COUNT;
  private static final int NON_NUMBER_COUNT = MAXIMUM + Extremes.SLOT_COUNT;
  private static final int PROPERTY_SLOTS = NON_NUMBER_COUNT + 1;

  private final ExactSums sums = new ExactSums();
  private final PropertyReader value = new PropertyReader();
  private final WireReader input = new WireReader();
  private final WireWriter output = new WireWriter();
  private List<Slice> propertyNames = List.of();
  private long[] state = new long[0];
  private long edgeCount;

  PropertySummaries(List<Slice> propertyNames) {
    reset(propertyNames);
  }

  /** Returns the summarizers for one store, by edge label. */
  public static Map<Slice, EdgeSummarizer> createSummarizers(Map<Slice, List<Slice>> namesByLabel) {
    Map<Slice, EdgeSummarizer> summarizers = new HashMap<>();
    namesByLabel.forEach((label, names) -> summarizers.put(label, new PropertySummaries(names)));
    return summarizers;
  }

  /** Discards what was added, and selects the declaration of the following summaries. */
  void reset(List<Slice> newPropertyNames) {
    propertyNames = newPropertyNames;
    if (state.length != propertyNames.size() * PROPERTY_SLOTS) {
      state = new long[propertyNames.size() * PROPERTY_SLOTS];
    }
    clear();
  }

  @Override
  public List<Slice> getPropertyNames() {
    return propertyNames;
  }

  @Override
  public void addEdge(PropertySource edge) {
    edgeCount++;
    for (int index = 0, slot = 0; slot < state.length; index++, slot += PROPERTY_SLOTS) {
      if (!edge.findProperty(propertyNames.get(index), value)) {
        continue;
      }
      if (value.isInteger()) {
        ExactSums.addInteger(state, slot, value.integerValue());
        addExtremes(slot, Extremes.KIND_INTEGER, value.integerValue());
      } else if (Numbers.isDouble(value)) {
        sums.addDouble(state, slot, value.doubleValue());
        addExtremes(slot, Extremes.KIND_DOUBLE, value.wireValue());
      } else {
        state[slot + NON_NUMBER_COUNT]++;
      }
    }
  }

  @Override
  public void addSummary(byte[] summary) {
    edgeCount += input.wrap(summary, 0, summary.length).readVarint();
    for (int slot = 0; slot < state.length; slot += PROPERTY_SLOTS) {
      sums.mergePartial(state, slot, input);
      Extremes.addValue(state, slot + MINIMUM, true, input.readVarint(), input.readVarint());
      Extremes.addValue(state, slot + MAXIMUM, false, input.readVarint(), input.readVarint());
      state[slot + NON_NUMBER_COUNT] += input.readVarint();
    }
  }

  @Override
  public byte[] takeSummary() {
    value.release();
    output.clear().writeVarint(edgeCount);
    for (int slot = 0; slot < state.length; slot += PROPERTY_SLOTS) {
      sums.writePartial(state, slot, output);
      writeSlots(slot + MINIMUM, PROPERTY_SLOTS - MINIMUM);
    }
    clear();
    return output.toByteArray();
  }

  long getEdgeCount() {
    return edgeCount;
  }

  BigDecimal getExactSum(Slice propertyName) {
    return sums.getExactValue(state, findSlot(propertyName));
  }

  long getNonNumberCount(Slice propertyName) {
    return state[findSlot(propertyName) + NON_NUMBER_COUNT];
  }

  /** Returns whether a property that {@code aggregator} reads had a value other than a number. */
  boolean hasNonNumber(Aggregator aggregator) {
    for (int index = 0; index < aggregator.getValueCount(); index++) {
      if (getNonNumberCount(aggregator.getName(index)) > 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the input of {@link Aggregator#mergePartial} for {@code aggregator}, whose properties
   * must be declared. It is valid until the next call.
   */
  WireWriter encodePartial(Aggregator aggregator) {
    output.clear().writeVarint(edgeCount);
    for (int index = 0; index < aggregator.getValueCount(); index++) {
      int slot = findSlot(aggregator.getName(index));
      if (aggregator.isSum(index)) {
        sums.writePartial(state, slot, output);
      } else {
        writeSlots(slot + (aggregator.isMinimum(index) ? MINIMUM : MAXIMUM), Extremes.SLOT_COUNT);
      }
    }
    return output.writeVarint(Aggregator.NO_ERROR);
  }

  private int findSlot(Slice name) {
    return propertyNames.indexOf(name) * PROPERTY_SLOTS;
  }

  private void addExtremes(int slot, long kind, long bits) {
    Extremes.addValue(state, slot + MINIMUM, true, kind, bits);
    Extremes.addValue(state, slot + MAXIMUM, false, kind, bits);
  }

  private void writeSlots(int firstSlot, int count) {
    for (int slot = firstSlot; slot < firstSlot + count; slot++) {
      output.writeVarint(state[slot]);
    }
  }

  private void clear() {
    Arrays.fill(state, 0);
    sums.clear();
    edgeCount = 0;
  }
}
