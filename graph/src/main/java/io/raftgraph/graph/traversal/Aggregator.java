package io.raftgraph.graph.traversal;

import static io.raftgraph.graph.traversal.Extremes.KIND_DOUBLE;
import static io.raftgraph.graph.traversal.Extremes.KIND_INTEGER;
import static io.raftgraph.graph.traversal.Extremes.KIND_NONE;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.raftgraph.graph.store.EdgeRun;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.PropertySource;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Aggregates;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * Accumulates the edge count, sums, minima and maxima of densely numbered groups.
 *
 * <p>A group is a range of {@link #state}: the edge count, then {@link #SUM_SLOTS} per sum, then
 * {@link #EXTREME_SLOTS} per minimum and maximum, then 0 or the name index and the kind of a value
 * that is not a number.
 */
public final class Aggregator {
  private static final int SUM_SLOTS = ExactSums.SLOT_COUNT;

  /** A larger state is not kept for the next use. */
  private static final int MAX_RETAINED_SLOTS = 256;

  private static final int EXTREME_SLOTS = Extremes.SLOT_COUNT;

  /** The last slot of a group whose values are all numbers. */
  static final long NO_ERROR = 0;

  private final SliceList sumNames = new SliceList();
  private final SliceList minNames = new SliceList();
  private final SliceList maxNames = new SliceList();
  private final PropertyReader reader = new PropertyReader();
  private final ExactSums sums = new ExactSums();
  private final WireReader partial = new WireReader();
  private long[] state = new long[0];
  private int groupSlots;

  /** The kind of the aggregated elements, for error messages. */
  private String elementName = "edge";

  /** Returns an aggregator of {@code request} over elements of the kind {@code elementName}. */
  public static Aggregator create(AggregateRequest request, String elementName) {
    Aggregator aggregator = new Aggregator();
    aggregator.elementName = elementName;
    aggregator.configure(new WireReader(encodeParameters(request)));
    return aggregator;
  }

  public static byte[] encodeParameters(AggregateRequest request) {
    WireWriter parameters = new WireWriter();
    writeParameters(request, parameters);
    return parameters.toByteArray();
  }

  static void writeParameters(AggregateRequest request, WireWriter output) {
    SliceList.write(request.getSumList(), output);
    SliceList.write(request.getMinList(), output);
    SliceList.write(request.getMaxList(), output);
  }

  /**
   * Reads the output of {@link #writeParameters}, which must stay unchanged, and clears all groups.
   */
  public void configure(WireReader parameters) {
    sumNames.read(parameters);
    minNames.read(parameters);
    maxNames.read(parameters);
    groupSlots = 2 + SUM_SLOTS * sumNames.size() + EXTREME_SLOTS * getExtremeCount();
    clear();
  }

  public void clear() {
    if (state.length > MAX_RETAINED_SLOTS) {
      state = new long[0];
    }
    Arrays.fill(state, 0);
    sums.clear();
  }

  /** Returns the number of sums, minima and maxima. */
  public int getValueCount() {
    return sumNames.size() + getExtremeCount();
  }

  public long getMemoryBytes() {
    return (long) state.length * Long.BYTES + sums.getMemoryBytes();
  }

  /** Adds {@code edge}, or throws INVALID_ARGUMENT if an aggregated property is not a number. */
  public void addEdge(int group, PropertySource edge) {
    addPartialEdge(group, edge);
    checkNumbers(state[getFirstSlot(group) + groupSlots - 1]);
  }

  /** Adds {@code edge}, and leaves the error to {@link #mergePartial}, which may skip the group. */
  void addPartialEdge(int group, PropertySource edge) {
    int slot = getFirstSlot(group);
    int errorSlot = slot + groupSlots - 1;
    state[slot++]++;
    for (int index = 0; index < sumNames.size(); index++, slot += SUM_SLOTS) {
      if (!findNumber(edge, index, errorSlot)) {
        continue;
      }
      if (Numbers.isDouble(reader)) {
        sums.addDouble(state, slot, reader.doubleValue());
      } else {
        ExactSums.addInteger(state, slot, reader.integerValue());
      }
    }
    for (int index = 0; index < getExtremeCount(); index++, slot += EXTREME_SLOTS) {
      if (findNumber(edge, sumNames.size() + index, errorSlot)) {
        long kind = Numbers.isDouble(reader) ? KIND_DOUBLE : KIND_INTEGER;
        addExtreme(slot, index, kind, Numbers.getBits(reader));
      }
    }
  }

  /**
   * If the only aggregate is one sum, adds up to {@code maxCount} leading edges of {@code run} with
   * an integer to group 0. Returns their number.
   */
  int addIntegerRun(EdgeRun run, int maxCount) {
    if (sumNames.size() != 1 || getExtremeCount() > 0) {
      return 0;
    }
    int count = run.sumIntegers(run.findIntegerSymbol(sumNames.get(0)), maxCount);
    int slot = getFirstSlot(0);
    state[slot] += count;
    ExactSums.addInteger(state, slot + 1, run.getSum());
    return count;
  }

  /** Writes {@code group} for {@link #mergePartial}. */
  void writePartial(int group, WireWriter output) {
    int slot = getFirstSlot(group);
    int endSlot = slot + groupSlots;
    output.writeVarint(state[slot++]);
    for (int index = 0; index < sumNames.size(); index++, slot += SUM_SLOTS) {
      sums.writePartial(state, slot, output);
    }
    while (slot < endSlot) {
      output.writeVarint(state[slot++]);
    }
  }

  /** Adds the output of {@link #writePartial} to {@code group}. */
  public void mergePartial(int group, Slice encoded) {
    partial.wrap(encoded.array(), encoded.offset(), encoded.length());
    int slot = getFirstSlot(group);
    state[slot++] += partial.readVarint();
    for (int index = 0; index < sumNames.size(); index++, slot += SUM_SLOTS) {
      sums.mergePartial(state, slot, partial);
    }
    for (int index = 0; index < getExtremeCount(); index++, slot += EXTREME_SLOTS) {
      addExtreme(slot, index, partial.readVarint(), partial.readVarint());
    }
    checkNumbers(partial.readVarint());
  }

  /** Appends {@code group} as fields of an {@link Aggregates} message. */
  public void writeResult(int group, WireWriter output) {
    output.writeVarintField(Aggregates.COUNT_EDGES_FIELD_NUMBER, getCount(group));
    writeValues(group, Aggregates.SUM_FIELD_NUMBER, output);
  }

  public long getCount(int group) {
    int slot = getFirstSlot(group);
    return state[slot];
  }

  /** Returns the first sum of group 0, rounded to a double. */
  public double getFirstSum() {
    int slot = getFirstSlot(0) + 1;
    return sums.getDouble(state, slot);
  }

  /** Appends the sums, minima and maxima of {@code group} as three consecutive fields. */
  public void writeValues(int group, int sumFieldNumber, WireWriter output) {
    int slot = getFirstSlot(group) + 1;
    for (int index = 0; index < sumNames.size(); index++, slot += SUM_SLOTS) {
      Slice name = sumNames.get(index);
      long kind = ExactSums.isDouble(state, slot) ? KIND_DOUBLE : KIND_INTEGER;
      writeProperty(sumFieldNumber, name, kind, getSumBits(slot, name), output);
    }
    for (int index = 0; index < getExtremeCount(); index++, slot += EXTREME_SLOTS) {
      if (state[slot] != KIND_NONE) {
        int fieldNumber = sumFieldNumber + (index < minNames.size() ? 1 : 2);
        writeProperty(fieldNumber, getExtremeName(index), state[slot], state[slot + 1], output);
      }
    }
  }

  private int getFirstSlot(int group) {
    int endSlot = (group + 1) * groupSlots;
    if (endSlot > state.length) {
      state = Arrays.copyOf(state, Math.max(endSlot, 2 * state.length));
    }
    return endSlot - groupSlots;
  }

  private int getExtremeCount() {
    return minNames.size() + maxNames.size();
  }

  private Slice getExtremeName(int index) {
    return index < minNames.size() ? minNames.get(index) : maxNames.get(index - minNames.size());
  }

  /** Returns whether {@code propertyNames} has every aggregated property. */
  public boolean readsOnly(List<Slice> propertyNames) {
    for (int index = 0; index < getValueCount(); index++) {
      if (!propertyNames.contains(getName(index))) {
        return false;
      }
    }
    return true;
  }

  boolean isSum(int index) {
    return index < sumNames.size();
  }

  boolean isMinimum(int index) {
    return !isSum(index) && index < sumNames.size() + minNames.size();
  }

  /** Returns the property of a value, which are numbered as sums, then minima, then maxima. */
  Slice getName(int index) {
    return index < sumNames.size() ? sumNames.get(index) : getExtremeName(index - sumNames.size());
  }

  private boolean findNumber(PropertySource edge, int nameIndex, int errorSlot) {
    if (!edge.findProperty(getName(nameIndex), reader)) {
      return false;
    }
    if (!Numbers.isNumber(reader.kind())) {
      state[errorSlot] = ((long) nameIndex << Integer.SIZE) | reader.kind().getNumber();
      return false;
    }
    return true;
  }

  private void checkNumbers(long error) {
    if (error != NO_ERROR) {
      String kind = Value.KindCase.forNumber((int) error).name();
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          "aggregates: property '"
              + getName((int) (error >>> Integer.SIZE)).toUtf8String()
              + "' of a selected "
              + elementName
              + " is a "
              + kind.toLowerCase(Locale.ROOT).replace("_value", "")
              + "; sum, min and max need numbers");
    }
  }

  private void addExtreme(int slot, int extremeIndex, long kind, long bits) {
    Extremes.addValue(state, slot, extremeIndex < minNames.size(), kind, bits);
  }

  private long getSumBits(int slot, Slice name) {
    if (ExactSums.isDouble(state, slot)) {
      double sum = sums.getDouble(state, slot);
      if (Double.isFinite(sum)) {
        return Double.doubleToRawLongBits(sum);
      }
    } else if (ExactSums.fitsLong(state, slot)) {
      return ExactSums.getLong(state, slot);
    }
    throw new RaftGraphException(
        ErrorCode.LIMIT_EXCEEDED,
        "aggregates.sum of '" + name.toUtf8String() + "' overflows 64 bits; select fewer edges");
  }

  private static void writeProperty(
      int fieldNumber, Slice name, long kind, long bits, WireWriter output) {
    int start = output.beginDelimitedField(fieldNumber);
    name.writeField(output, Property.NAME_FIELD_NUMBER);
    if (kind == KIND_DOUBLE) {
      output
          .writeByte((Property.DOUBLE_VALUE_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_FIXED64)
          .writeLong(bits);
    } else {
      output.writeVarintField(
          Property.INTEGER_VALUE_FIELD_NUMBER, CodedOutputStream.encodeZigZag64(bits));
    }
    output.endDelimited(start);
  }
}
