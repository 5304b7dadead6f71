package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Compiles a validated {@link Filter} once, on the coordinator, for {@link PropertyFilter}.
 *
 * <pre>
 * program    = is present:i8, node?
 * node       = (ALL | ANY):i8, child count, node* | comparison
 * comparison = accepted outcomes:i8, delimited property name, delimited Value
 * </pre>
 *
 * A negation is moved into the comparisons, where it complements the accepted outcomes. An empty
 * name stands for the property of the preceding sibling, which need not be looked up again.
 */
final class FilterCompiler {
  // The outcomes of comparing a property with an operand.
  static final int LESS = 1;
  static final int EQUAL = LESS << 1;
  static final int GREATER = LESS << 2;
  static final int INCOMPARABLE = LESS << 3;
  static final int ABSENT = LESS << 4;

  static final int ALL = LESS << 5;
  static final int ANY = ALL + 1;

  private static final int PRESENT = LESS | EQUAL | GREATER | INCOMPARABLE;

  private final WireWriter output;
  private final boolean isNegated;

  /** Empty once it has been written. */
  private String propertyName;

  private FilterCompiler(String propertyName, boolean isNegated, WireWriter output) {
    this.propertyName = propertyName;
    this.isNegated = isNegated;
    this.output = output;
  }

  /** A null {@code filter} matches everything. */
  static void writeProgram(@Nullable Filter filter, WireWriter output) {
    output.writeBoolean(filter != null);
    if (filter != null) {
      writeNode(filter, false, output);
    }
  }

  /**
   * Returns an encoded {@code Value} that exceeds the strings that begin with {@code prefix}, and
   * precedes all later ones. Its last byte, 0xFF, does not occur in UTF-8.
   */
  static Slice encodePrefixEnd(Value prefix) {
    byte[] end =
        new WireWriter()
            .writeRaw(prefix.getStringValueBytes().toByteArray())
            .writeByte(0xFF)
            .toByteArray();
    return Slice.of(
        new WireWriter()
            .writeDelimitedTag(Value.STRING_VALUE_FIELD_NUMBER)
            .writeBytes(end)
            .toByteArray());
  }

  private static void writeNode(Filter filter, boolean isNegated, WireWriter output) {
    new FilterCompiler(filter.getProperty(), isNegated, output).writeConditions(filter);
  }

  private void writeConditions(Filter filter) {
    beginGroup(ALL, countConditions(filter));
    writeComparison(
        filter.hasExists(), filter.getExists() ? PRESENT : ABSENT, Value.getDefaultInstance());
    writeComparison(filter.hasEq(), EQUAL, filter.getEq());
    writeComparison(filter.hasNe(), PRESENT & ~EQUAL, filter.getNe());
    writeComparison(filter.hasLt(), LESS, filter.getLt());
    writeComparison(filter.hasLte(), LESS | EQUAL, filter.getLte());
    writeComparison(filter.hasGt(), GREATER, filter.getGt());
    writeComparison(filter.hasGte(), GREATER | EQUAL, filter.getGte());
    if (filter.hasStartsWith()) {
      beginGroup(ALL, 2);
      writeComparison(true, GREATER | EQUAL, filter.getStartsWith());
      writeComparison(LESS, encodePrefixEnd(filter.getStartsWith()));
    }
    if (filter.hasIn()) {
      beginGroup(ANY, filter.getIn().getValuesCount());
      filter.getIn().getValuesList().forEach(operand -> writeComparison(true, EQUAL, operand));
    }
    filter.getAndList().forEach(operand -> writeNode(operand, isNegated, output));
    if (filter.hasOr()) {
      beginGroup(ANY, filter.getOr().getFiltersCount());
      filter.getOr().getFiltersList().forEach(operand -> writeNode(operand, isNegated, output));
    }
    if (filter.hasNot()) {
      writeNode(filter.getNot(), !isNegated, output);
    }
  }

  /** A group of one child is that child. */
  private void beginGroup(int code, int childCount) {
    if (childCount != 1) {
      output.writeByte((code == ALL) != isNegated ? ALL : ANY).writeVarint(childCount);
    }
  }

  private void writeComparison(boolean isPresent, int acceptedOutcomes, Value operand) {
    if (isPresent) {
      writeComparison(acceptedOutcomes, Slice.of(operand.toByteArray()));
    }
  }

  private void writeComparison(int acceptedOutcomes, Slice operand) {
    output.writeByte(isNegated ? acceptedOutcomes ^ (PRESENT | ABSENT) : acceptedOutcomes);
    operand.writeDelimited(output.writeString(propertyName));
    propertyName = "";
  }

  private static int countConditions(Filter filter) {
    boolean[] optionalConditions = {
      filter.hasExists(),
      filter.hasEq(),
      filter.hasNe(),
      filter.hasLt(),
      filter.hasLte(),
      filter.hasGt(),
      filter.hasGte(),
      filter.hasIn(),
      filter.hasOr(),
      filter.hasNot(),
      filter.hasStartsWith()
    };
    int count = filter.getAndCount();
    for (boolean isPresent : optionalConditions) {
      count += isPresent ? 1 : 0;
    }
    return count;
  }
}
