package io.raftgraph.graph.outcome;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Outcome number n is logged at n milliseconds. */
class OutcomeTableTest {
  private final OutcomeTable table = new OutcomeTable();

  @AfterEach
  void closeTable() {
    table.close();
  }

  @Test
  void slidingWindowKeepsExactlyTheUnexpiredOutcomesInBoundedMemory() {
    for (int start = 0; start < 300_000; start += 1000) {
      addOutcomes(start, start + 1000);
      table.expireThrough(start - 49_001L);
    }

    assertContainsOnly(table, 250_000, 300_000);
    assertThat(table.getMemoryBytes()).isLessThan(50_000 * 60);
  }

  @Test
  void frozenTableIsUnaffectedByLaterExpiryAndClose() throws IOException {
    addOutcomes(0, 20_000);
    table.expireThrough(4_999);
    ByteArrayOutputStream section = new ByteArrayOutputStream();
    try (OutcomeTable.Frozen frozen = table.freeze()) {
      addOutcomes(20_000, 21_000);
      table.expireThrough(19_999);
      table.close();
      frozen.writeTo(section);
    }

    try (OutcomeTable loaded = OutcomeTable.load(new ByteArrayInputStream(section.toByteArray()))) {
      assertContainsOnly(loaded, 5_000, 20_000);
      loaded.expireThrough(10_500);
      assertContainsOnly(loaded, 10_000, 20_000);
    }
  }

  @Test
  void latestOutcomeIsFoundUntilItExpires() {
    addOutcomes(0, 1);
    assertContainsOnly(table, 0, 1);

    table.expireThrough(0);
    assertContainsOnly(table, 0, 0);
    assertThat(table.getMemoryBytes()).isZero();

    addOutcomes(1, 40);
    assertContainsOnly(table, 1, 40);
  }

  @Test
  void encodedOutcomesExpireAndAreFoundLikeSingleOutcomes() {
    addOutcomes(0, 1000);
    for (int start = 1000; start < 20_000; start += 500) {
      WireWriter outcomes = new WireWriter();
      for (int number = start; number < start + 500; number++) {
        WireWriter encoded = new WireWriter();
        createOutcome(number).encode(encoded);
        outcomes.writeInt(encoded.size()).writeRaw(encoded.toByteArray());
      }
      table.addEncoded(new Slice().wrap(outcomes), start + 499L);
    }

    table.expireThrough(4_999);
    addOutcomes(20_000, 21_000);

    assertContainsOnly(table, 5_000, 21_000);
  }

  @Test
  void principalsDoNotShareRequestIds() {
    assertThat(RequestKey.of("ab", "c".getBytes(UTF_8)))
        .isNotEqualTo(RequestKey.of("a", "bc".getBytes(UTF_8)));
  }

  private void addOutcomes(int start, int end) {
    WireWriter encoded = new WireWriter();
    for (int number = start; number < end; number++) {
      createOutcome(number).encode(encoded.clear());
      table.add(new Slice().wrap(encoded), number);
    }
  }

  private static void assertContainsOnly(OutcomeTable table, int start, int end) {
    for (int number = 0; number < end + 1000; number++) {
      RequestOutcome outcome = createOutcome(number);
      assertThat(table.find(outcome.identity().key()))
          .isEqualTo(number >= start && number < end ? outcome : null);
    }
  }

  private static RequestOutcome createOutcome(int number) {
    RequestKey key = RequestKey.of("", Integer.toString(number).getBytes(UTF_8));
    byte[] results = new byte[number % 19_000 == 0 ? 70_000 : 5];
    Arrays.fill(results, (byte) number);
    return new RequestOutcome(new RequestIdentity(key, number, -number), Slice.of(results));
  }
}
