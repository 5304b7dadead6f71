package io.raftgraph.graph.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RetiredPropertyNameTest {
  private static final String PROPERTY = "properties {name: 'secret' integer_value: 1}";

  @AutoClose private final TestShard shard = new TestShard(0, 1);

  /** Entries with 8 rows are packed. */
  @ParameterizedTest
  @CsvSource({"1, 0, false", "8, 0, true", "1, 3, true", "8, 3, false"})
  void nameStaysUntilItsLastRowIsDeleted(int rowCount, int epoch, boolean isEdge)
      throws IOException {
    shard.versionEpoch = epoch;
    shard.restartLeader();
    String element =
        isEdge ? "edge {source <%s> label: 'paid' target <z> " : "vertex {vertex <%s> ";
    String put = "put_" + element + PROPERTY + "}";
    writeRows(put, "a", rowCount);
    shard.commitAll();

    retireId(0);
    writeRows(put, "b", rowCount);
    shard.proposeEntry();
    writeRows(put, "c", rowCount);
    assertThat(readCommonSnapshot()).contains("secret");

    shard.restartLeader();
    for (String prefix : List.of("a", "b", "c")) {
      assertThat(writeRows(put, prefix, rowCount))
          .allSatisfy(
              result -> {
                assertThat(result).startsWith("UNCHANGED ");
                assertThat(Long.parseLong(result.substring("UNCHANGED ".length())) >>> 38)
                    .isEqualTo(epoch);
              });
      writeRows("delete_" + element + "}", prefix, rowCount);
    }
    // The rows after the retirement gave the name a second id.
    assertThat(readCommonSnapshot()).containsOnlyOnce("secret");

    retireId(1);
    assertThat(readCommonSnapshot()).doesNotContain("secret");

    shard.restartLeader();
    writeRows(put, "a", rowCount);
    assertThat(readCommonSnapshot()).containsOnlyOnce("secret");
  }

  private List<String> writeRows(String template, String keyPrefix, int rowCount) {
    return shard.write(
        IntStream.range(0, rowCount)
            .mapToObj(index -> template.replace("%s", keyPrefix + index))
            .toArray(String[]::new));
  }

  private void retireId(int id) {
    shard.evaluator.setSystemValue(
        ShardState.RETIRED_PROPERTY_IDS_KEY, new byte[] {(byte) (1 << id)});
  }

  private String readCommonSnapshot() throws IOException {
    shard.commitAll();
    byte[] snapshot = TestShard.writeSnapshot(shard.leader);
    assertThat(TestShard.writeSnapshot(shard.follower)).isEqualTo(snapshot);
    return new String(snapshot, ISO_8859_1);
  }
}
