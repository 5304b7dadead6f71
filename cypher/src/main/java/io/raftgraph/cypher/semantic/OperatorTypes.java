package io.raftgraph.cypher.semantic;

import static io.raftgraph.cypher.value.StaticType.ANY;
import static io.raftgraph.cypher.value.StaticType.BOOLEAN;
import static io.raftgraph.cypher.value.StaticType.DURATION;
import static io.raftgraph.cypher.value.StaticType.FLOAT;
import static io.raftgraph.cypher.value.StaticType.INSTANT;
import static io.raftgraph.cypher.value.StaticType.INTEGER;
import static io.raftgraph.cypher.value.StaticType.LIST;
import static io.raftgraph.cypher.value.StaticType.NUMBER;
import static io.raftgraph.cypher.value.StaticType.STRING;

import io.raftgraph.cypher.ast.Operator;
import io.raftgraph.cypher.value.StaticType;
import java.util.List;

/** The operand and result types of the operators. */
final class OperatorTypes {
  private OperatorTypes() {}

  /** Returns the types that the operand at {@code index} of {@code operandCount} may have. */
  static StaticType getOperandType(Operator operator, int index, int operandCount) {
    return switch (operator) {
      case AND, OR, XOR, NOT -> BOOLEAN;
      case CASE -> index % 2 == 0 && index < operandCount - 1 ? BOOLEAN : ANY;
      case IN -> index == 1 ? LIST : ANY;
      case SUBTRACT -> NUMBER.or(DURATION).or(index == 0 ? INSTANT : DURATION);
      case MULTIPLY, NEGATE -> NUMBER.or(DURATION);
      case DIVIDE -> index == 0 ? NUMBER.or(DURATION) : NUMBER;
      case MODULO, POWER -> NUMBER;
      case SLICE -> index == 0 ? LIST : INTEGER;
      default -> ANY;
    };
  }

  static StaticType getResultType(Operator operator, List<StaticType> operands) {
    StaticType union = operands.stream().reduce(StaticType.NULL, StaticType::or);
    return switch (operator) {
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO, NEGATE ->
          union.isAlways(NUMBER.or(STRING)) ? union : union.isAlways(LIST) ? union : ANY;
      case POWER -> FLOAT;
      case LIST -> union.toList();
      case COALESCE -> union;
      case INDEX -> operands.getFirst().isAlways(LIST) ? operands.getFirst().getElementType() : ANY;
      case SLICE -> operands.getFirst();
      case CASE, SIMPLE_CASE -> {
        StaticType result = operands.getLast();
        for (int i = operands.size() - 2; i > 0; i -= 2) {
          result = result.or(operands.get(i));
        }
        yield result;
      }
      default -> BOOLEAN;
    };
  }
}
