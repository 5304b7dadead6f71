package io.raftgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An empty list selects everything, and a script produces one from "$a,$b" with unset variables.
 */
class EmptyListTest {
  @ParameterizedTest
  @CsvSource({
    "traverse a:1, --step, out:",
    "stream --from=latest, --labels, ''",
    "stream --from=latest, --operations, ','",
    "stream --from=latest, --shard, ''",
    "group reset audit --from=latest, --shard, ''"
  })
  void listOfOnlyCommasIsAUsageError(String command, String option, String valuePrefix) {
    StringWriter output = new StringWriter();
    try (ScriptedNode node = new ScriptedNode()) {
      String arguments =
          "%s %s=%s, --timeout=1s --address=%s"
              .formatted(command, option, valuePrefix, node.getAddress());

      assertThat(
              Main.execute(new PrintWriter(output), new PrintWriter(output), arguments.split(" ")))
          .isEqualTo(2);
    }
    assertThat(output.toString()).contains(option + " must", "but is '" + valuePrefix + ",'");
  }
}
