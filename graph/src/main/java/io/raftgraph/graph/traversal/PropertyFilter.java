package io.raftgraph.graph.traversal;

import static io.raftgraph.graph.traversal.FilterCompiler.ABSENT;
import static io.raftgraph.graph.traversal.FilterCompiler.INCOMPARABLE;
import static io.raftgraph.graph.traversal.FilterCompiler.LESS;

import com.google.protobuf.CodedOutputStream;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.PropertySource;
import io.raftgraph.graph.store.SizedPropertySource;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a program of {@link FilterCompiler}. Reusable: neither reading a program nor running it
 * allocates. Not thread-safe.
 */
public final class PropertyFilter {
  private static final int NODES_PER_COST_UNIT = 4;

  /** More nodes are not kept for the next program. */
  private static final int MAX_RETAINED_NODES = 64;

  /** With more nodes and more bytes of properties, one pass finds the properties of all nodes. */
  private static final int MAX_SEARCHING_NODES = 4;

  private static final int MAX_SEARCHED_BYTES = 1024;

  private static final class Node {
    final Slice name = new Slice();
    final PropertyReader operand = new PropertyReader();

    /** {@link FilterCompiler#ALL}, {@link FilterCompiler#ANY}, or the accepted outcomes. */
    int code;

    /** The index after this node's last descendant. */
    int endIndex;
  }

  private final PropertyReader value = new PropertyReader();
  private final Slice encodedOperand = new Slice();

  /** In prefix order. */
  private Node[] nodes = new Node[0];

  private int nodeCount;

  /** Whether the property that was looked up last exists, and is in {@link #value}. */
  private boolean hasValue;

  /** Compiles the validated {@code filter}. */
  public PropertyFilter(Filter filter) {
    WireWriter program = new WireWriter();
    FilterCompiler.writeProgram(filter, program);
    readProgram(new WireReader(program.array(), 0, program.size()));
  }

  PropertyFilter() {}

  /** Replaces the program. The bytes of {@code input} must stay unchanged while it is used. */
  void readProgram(WireReader input) {
    nodeCount = 0;
    if (nodes.length > MAX_RETAINED_NODES) {
      nodes = Arrays.copyOf(nodes, MAX_RETAINED_NODES);
    }
    if (input.readBoolean()) {
      readNode(input);
    }
  }

  /** Returns whether there is no condition. */
  boolean isEmpty() {
    return nodeCount == 0;
  }

  public boolean matches(PropertySource properties) {
    if (nodeCount == 1 && nodes[0].code < FilterCompiler.ALL) {
      return testComparison(nodes[0], properties);
    }
    if (nodeCount > MAX_SEARCHING_NODES
        && properties instanceof SizedPropertySource sized
        && sized.getStoredPropertyBytes() > MAX_SEARCHED_BYTES) {
      return testNode(0, indexProperties(sized.properties()));
    }
    return nodeCount == 0 || testNode(0, properties);
  }

  /**
   * Returns the integers that the filter accepts, if it is short, compares one property only with
   * integers, and those that it accepts are consecutive.
   */
  public @Nullable IntegerRange findIntegerRange() {
    List<Node> comparisons =
        Arrays.stream(nodes, 0, nodeCount).filter(node -> node.code < FilterCompiler.ALL).toList();
    if (comparisons.isEmpty() || comparisons.size() > MAX_SEARCHING_NODES) {
      return null;
    }
    Slice property = comparisons.getFirst().name;
    // The outcome can change only at an operand. An overflow yields the other extreme.
    NavigableSet<Long> samples = new TreeSet<>(List.of(Long.MIN_VALUE, Long.MAX_VALUE));
    for (Node node : comparisons) {
      if (!node.operand.isInteger() || !(node.name.isEmpty() || node.name.equals(property))) {
        return null;
      }
      long operand = node.operand.integerValue();
      samples.addAll(List.of(operand - 1, operand, operand + 1));
    }
    List<Long> accepted = samples.stream().filter(this::matchesInteger).toList();
    return !accepted.isEmpty()
            && samples.subSet(accepted.getFirst(), true, accepted.getLast(), true).size()
                == accepted.size()
        ? new IntegerRange(property, accepted.getFirst(), accepted.getLast())
        : null;
  }

  /** Returns the estimated cost of one evaluation, in units of reading one edge. */
  public int getCost() {
    return nodeCount / NODES_PER_COST_UNIT;
  }

  private PropertySource indexProperties(Slice properties) {
    Set<Slice> names = new HashSet<>();
    Arrays.stream(nodes, 0, nodeCount)
        .filter(node -> node.code < FilterCompiler.ALL)
        .forEach(node -> names.add(node.name));
    Map<Slice, Slice> messagesByName = new HashMap<>();
    for (value.wrap(properties); value.next(); ) {
      if (names.contains(value.name())) {
        messagesByName.put(value.name().copy(), value.encoded().copy());
      }
    }
    return (name, reader) -> {
      Slice message = messagesByName.get(name);
      if (message != null) {
        reader.moveToMessage(message);
      }
      return message != null;
    };
  }

  private void readNode(WireReader input) {
    if (nodeCount == nodes.length) {
      Node[] oldNodes = nodes;
      nodes = new Node[Math.max(1, 2 * nodeCount)];
      Arrays.setAll(nodes, index -> index < oldNodes.length ? oldNodes[index] : new Node());
    }
    Node node = nodes[nodeCount++];
    node.code = input.readByte();
    if (node.code < FilterCompiler.ALL) {
      node.name.readDelimited(input);
      node.operand.moveToMessage(encodedOperand.readDelimited(input));
    } else {
      for (int childCount = input.readVarint32(); childCount > 0; childCount--) {
        readNode(input);
      }
    }
    node.endIndex = nodeCount;
  }

  private boolean testNode(int index, PropertySource properties) {
    Node node = nodes[index];
    if (node.code < FilterCompiler.ALL) {
      return testComparison(node, properties);
    }
    boolean decidingResult = node.code == FilterCompiler.ANY;
    for (int child = index + 1; child < node.endIndex; child = nodes[child].endIndex) {
      if (testNode(child, properties) == decidingResult) {
        return decidingResult;
      }
    }
    return !decidingResult;
  }

  private boolean matchesInteger(long integer) {
    return matches(
        (_, reader) -> {
          reader.setWireValue(
              Property.INTEGER_VALUE_FIELD_NUMBER, CodedOutputStream.encodeZigZag64(integer));
          return true;
        });
  }

  private boolean testComparison(Node node, PropertySource properties) {
    if (!node.name.isEmpty()) {
      hasValue = properties.findProperty(node.name, value);
    }
    return (node.code & (hasValue ? compareValues(value, node.operand) : ABSENT)) != 0;
  }

  private static int compareValues(PropertyReader left, PropertyReader right) {
    return left.isInteger() && right.isInteger()
        ? toOutcome(Long.compare(left.integerValue(), right.integerValue()))
        : compareOtherKinds(left, right);
  }

  private static int compareOtherKinds(PropertyReader left, PropertyReader right) {
    if (Numbers.isNumber(left.kind()) && Numbers.isNumber(right.kind())) {
      return toOutcome(Numbers.compare(left, right));
    }
    if (left.kind() != right.kind()) {
      return INCOMPARABLE;
    }
    return toOutcome(
        left.kind() == Property.KindCase.BOOLEAN_VALUE
            ? Boolean.compare(left.booleanValue(), right.booleanValue())
            : left.bytesValue().compareTo(right.bytesValue()));
  }

  private static int toOutcome(int order) {
    return LESS << (Integer.signum(order) + 1);
  }
}
