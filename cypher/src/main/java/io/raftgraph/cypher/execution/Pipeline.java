package io.raftgraph.cypher.execution;

import java.util.ArrayList;
import java.util.List;

/** A sequence of operators. */
record Pipeline(List<RowOperator> operators) {
  /**
   * Runs the operators on copies of {@code inputs}, each in the group of its index, and finishes
   * {@code output}.
   */
  void run(Execution execution, List<Row> inputs, Sink output) {
    List<Row> arguments = new ArrayList<>(inputs.size());
    for (Row input : inputs) {
      arguments.add(new Row(input.slots(), arguments.size()));
    }
    Sink sink = output;
    for (RowOperator operator : operators.reversed()) {
      sink = operator.open(execution, arguments, sink);
    }
    for (Row argument : arguments) {
      execution.getBudget().countSteps(1);
      sink.accept(argument.copy());
    }
    sink.finish();
  }
}
