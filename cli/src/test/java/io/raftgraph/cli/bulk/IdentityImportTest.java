package io.raftgraph.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys and labels that another program has damaged. */
class IdentityImportTest {
  private static final String EDGE_OPTIONS =
      "--label holds --source account:account --target card:card --edges";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "NA|missing value",
        "#N/A|missing value",
        "nan|missing value",
        "None|missing value",
        "' '|missing value",
        "'\u00A0'|missing value",
        "'NA\u00A0'|missing value",
        "4.00012E+15|scientific notation",
        "4,00012E+15|scientific notation",
        "4.00012E15|scientific notation",
        "4e+15|scientific notation",
        "1007.0|decimal point",
        "1,007|digit grouping",
        "400012******3456|masked",
        "XXXX-XXXX-XXXX-3456|masked",
        "4000 12** **** 3456|masked",
        "4000-12XX-XXXX-3456|masked",
        "400012XXXXXX|masked",
        "***-**-1234|masked",
        "XXX-XX-1234|masked",
        "DE89**************3000|masked",
        "j***@example.com|masked",
        "\u2022\u2022\u2022\u2022 3456|masked",
        "########|masked",
        "*1234|masked",
        "\u2022\u2022 1234|masked",
        "\u25CF\u25CF\u25CF\u25CF 1234|masked",
        "400012...3456|masked",
        "400012######3456|masked",
        "DE89XXXXXXXXXXXXXX3000|masked",
        "GB29 NWBK XXXX XXXX XX68 19|masked",
        "Visa XXXX-1234|masked",
        "+1 (XXX) XXX-1234|masked",
        "192.168.xxx.xxx|masked",
        "192.168.*.*|masked",
        "XXX-XX-XXXX|masked",
        "[REDACTED]|missing value",
        "M\uFFFDller|lost a character"
      })
  void damagedKeyIsRefusedInEveryFormatUnlessItsColumnIsVerbatim(String key, String cause)
      throws IOException {
    String field = '"' + key + '"';
    String graphOptions = "--vertex-label card";
    assertRefusedUnlessVerbatim(EDGE_OPTIONS, "account,card\na,1\nb,%s\nc,2\n", "card", key, cause);
    assertRefusedUnlessVerbatim(
        "--key id " + EDGE_OPTIONS, "id,account,card\n1,a,1\n%s,b,2\n", "id", key, cause);
    assertRefusedUnlessVerbatim(
        "--label card --key id --vertices", "{\"id\":1}\n\n{\"id\":%s}\n", "id", key, cause);
    assertRefusedUnlessVerbatim(graphOptions, "~from,~to\na,1\nb,%s\n", "~to", key, cause);
    assertRefusedUnlessVerbatim(graphOptions, "id:ID,n\na,1\n%s,2\n", "id:ID", key, cause);
    assertThat(
            importText("--type note:string " + EDGE_OPTIONS, "account,card,note\na,1," + field)
                .exitCode())
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "123e456",
        "1.5",
        "10.0.0.0",
        "192.168.100.200",
        "Nan",
        "Null",
        "x1",
        "4000 1200",
        "550e8400-e29b-41d4-a716-446655440000",
        "12345678-1234-4234-9234-123456789010",
        "0e462097431906509019562988736854",
        "0x1f",
        "043942089X",
        "XXXL",
        "x1x2x3x4",
        "DEUTDEFFXXX",
        "PAYPAL *SHOP",
        "UBER *1234",
        "#1234",
        "*123#",
        "aB3XXXX9k",
        "Castlemaine XXXX",
        "+1 (415) 555-0100 x12",
        "O'Brien"
      })
  void ordinaryKeyIsAccepted(String key) throws IOException {
    assertThat(importText(EDGE_OPTIONS, "account,card\na," + key).getEdges())
        .extracting(edge -> edge.getTarget().getKey())
        .containsExactly(key);
  }

  @Test
  void jsonNumberWithAnExponentIsRefusedAsAKey() throws IOException {
    importText(EDGE_OPTIONS, "{\"account\":\"a\",\"card\":4E15}").assertRefusal("scientific");
  }

  @Test
  void declaredMarkerRejectsItsRowsAndLeavesOtherMarkersRefused() throws IOException {
    String content = "account,card\na,1\nb,NA\n";
    DryRun result = importText("--null NA " + EDGE_OPTIONS, content);

    assertThat(result.getEdges()).hasSize(1);
    assertThat(result.errorOutput()).contains(":3:", "marks a missing value");
    importText("--null NA " + EDGE_OPTIONS, content + "c,NULL\n").assertRefusal(":4:");
  }

  @Test
  void nullIsRejectedInAPrefixedIdAndInALabel() throws IOException {
    assertThat(
            importText("--prefix-id-spaces", ":ID(Card),:LABEL\nNULL,card\n1,\\N\n2,card\n")
                .getVertices())
        .extracting(vertex -> vertex.getVertex().getKey())
        .containsExactly("Card:2");
  }

  @Test
  void longKeysThatAllEndWithZeroAreRefused() throws IOException {
    String content =
        "account,card\n" + "a,4000123456789010\n".repeat(50_000) + "b,17\nc,5100341234567890\n";

    importText(EDGE_OPTIONS, content).assertRefusal(":2:", "rounded", "--verbatim 'card'");
    // This key is neither rounded nor a card number.
    assertThat(importText(EDGE_OPTIONS, content + "d,4000123456789018\n").exitCode()).isZero();
  }

  @Test
  void roundedCardNumberBesideIntactOnesIsRefused() throws IOException {
    String content =
        "account,card\n" + "a,4111111111111111\n".repeat(50_000) + "b,4000123456789010\n";

    importText(EDGE_OPTIONS, content).assertRefusal(":50002:", "rounded", "--verbatim 'card'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"4111111111111112", "0000000000000000", "9f86d081884c7d65"})
  void oneOtherKeyDoesNotHideAColumnOfRoundedKeys(String otherKey) throws IOException {
    String content = "account,card\n" + ("a," + otherKey + "\n").repeat(50_000);

    importText(EDGE_OPTIONS, content + createRows(4000123456789010L, 10, 20))
        .assertRefusal(":50002:", "rounded");
  }

  @Test
  void consecutiveLongKeysAreAcceptedEvenIfMostRowsHaveOneThatEndsWithZero() throws IOException {
    String content =
        "account,card\n"
            + "a,4000123456789010\n".repeat(50_000)
            + createRows(4000123456789010L, 1, 20_000);

    assertThat(importText(EDGE_OPTIONS, content).exitCode()).isZero();
  }

  @Test
  void cardNumbersWhoseCheckDigitIsZeroAreAccepted() throws IOException {
    String content = "account,card\na,5105105105105100\nb,5200828282828210\nc,3530111333300000\n";

    assertThat(importText(EDGE_OPTIONS, content).getEdges()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"9f86d081884c7d65", "0000000000000020"})
  void longKeyThatOnlyTextCanHoldShowsThatItsColumnIsNotRounded(String key) throws IOException {
    String content = "account,card\na,4000123456789010\nb,5100341234567890\nc," + key;

    assertThat(importText(EDGE_OPTIONS, content).getEdges()).hasSize(3);
  }

  @Test
  void totalsRowOfANamedIdColumnIsRejected() throws IOException {
    String content = "id:ID,balance:double\nw1,10.5\nTotal,10.5\n";

    assertThat(importText("--vertex-label wallet", content).getVertices()).hasSize(1);
    assertThat(importText("--verbatim id:ID", content).getVertices()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {":ID,:LABEL", "~id,~label"})
  void vertexWithSeveralLabelsNeedsAPrimaryLabel(String header) throws IOException {
    String content = header + "\nc1,Customer\nc2,Flagged;Customer\n";
    importText("--label edge", content).assertRefusal(":3:", "--primary-label");
    importText("--primary-label Shop", content).assertRefusal(":3:", "--primary-label");

    DryRun result = importText("--primary-label Customer,Flagged", content);

    assertThat(result.getVertices())
        .extracting(vertex -> vertex.getVertex().getLabel())
        .containsExactly("Customer", "Customer");
    assertThat(result.getVertexProperties().getLast())
        .isEqualTo(Map.of("labels", List.of("Flagged", "Customer")));
    assertThat(
            importText("--verbatim " + header.substring(header.indexOf(',') + 1), content)
                .getVertices())
        .extracting(vertex -> vertex.getVertex().getLabel())
        .containsExactly("Customer", "Flagged;Customer");
  }

  @Test
  void endpointTakesThePrimaryLabel() throws IOException {
    Path vertices =
        Files.writeString(directory.resolve("v.csv"), ":ID{label:Person},:LABEL\np,Actor\n");
    Path edges = Files.writeString(directory.resolve("e.csv"), ":START_ID,:END_ID\np,p\n");

    DryRun.runImport("--label knows", vertices, edges).assertRefusal("Person;Actor");
    assertThat(DryRun.runImport("--primary-label Person", vertices, edges).getEdges())
        .extracting(edge -> edge.getTarget().getLabel())
        .containsExactly("Person");
  }

  @Test
  void verbatimMustNameAnIdentityColumn() throws IOException {
    importText("--verbatim note " + EDGE_OPTIONS, "account,card,note\na,1,x")
        .assertRefusal("--verbatim names note");
  }

  /** {@code template} has the quoted key in its third line. */
  private void assertRefusedUnlessVerbatim(
      String options, String template, String column, String key, String cause) throws IOException {
    String content = template.replace("%s", '"' + key + '"');
    importText(options, content).assertRefusal(":3:", cause, "--verbatim '" + column + "'");

    DryRun result = importText("--verbatim " + column + " " + options, content);
    assertThat(result.exitCode()).isZero();
    assertThat(result.outputLines().get(1)).contains("\"key\":\"" + key + '"');
  }

  private static String createRows(long firstKey, int step, int rowCount) {
    return IntStream.range(0, rowCount)
        .mapToObj(index -> "a," + (firstKey + (long) index * step) + "\n")
        .collect(Collectors.joining());
  }

  private DryRun importText(String options, String content) throws IOException {
    return DryRun.runImport(options, Files.writeString(directory.resolve("input.txt"), content));
  }
}
