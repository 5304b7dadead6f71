package io.raftgraph.bolt.codec;

import static java.util.Objects.requireNonNullElse;

import io.raftgraph.cypher.value.Values;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A client's message. */
public sealed interface Request {
  int RESET_TAG = 0x0F;
  int DISCARD_TAG = 0x2F;
  int PULL_TAG = 0x3F;
  int LOGOFF_TAG = 0x6B;

  /** {@code token} is used only in Bolt 5.0, which has no {@link Logon}. */
  record Hello(@Nullable String token, NotificationFilter notifications) implements Request {}

  record Logon(@Nullable String token) implements Request {}

  record Begin(Options options) implements Request {}

  /** {@code options} apply only outside an explicit transaction. */
  record Run(String statement, Map<String, Object> parameters, Options options)
      implements Request {}

  /** A {@code PULL} or a {@code DISCARD}. */
  record Fetch(boolean isDiscard, long recordCount, long queryId) implements Request {
    public static final long LAST_QUERY = -1;
  }

  record Route(Options options) implements Request {}

  /** The messages whose fields, if any, are not used. */
  enum Simple implements Request {
    GOODBYE,
    RESET,
    COMMIT,
    ROLLBACK,
    LOGOFF,
    TELEMETRY
  }

  /** A null component leaves the choice to the connection, or to the default. */
  record NotificationFilter(
      @Nullable String minimumSeverity, @Nullable List<String> disabledCategories) {
    public NotificationFilter withDefaults(NotificationFilter defaults) {
      return new NotificationFilter(
          minimumSeverity != null ? minimumSeverity : defaults.minimumSeverity,
          disabledCategories != null ? disabledCategories : defaults.disabledCategories);
    }
  }

  /** The options of a transaction. A null {@code timeout} selects the default. */
  record Options(
      List<String> bookmarks,
      @Nullable Duration timeout,
      Map<String, Object> metadata,
      boolean isReadOnly,
      @Nullable String database,
      @Nullable String impersonatedUser,
      NotificationFilter notifications) {}

  /** Decodes a message. The caller must release {@code memory}, also after a failure. */
  static Request decode(byte[] bytes, MemoryReservation memory) {
    PackStreamReader.Message message = PackStreamReader.readMessage(bytes, memory);
    Fields fields = new Fields(message.fields());
    return switch (message.tag()) {
      case 0x01 -> new Hello(findToken(fields.getMap(0)), decodeFilter(fields.getMap(0)));
      case 0x02 -> Simple.GOODBYE;
      case RESET_TAG -> Simple.RESET;
      case 0x10 -> new Run(fields.getString(0), fields.getMap(1), decodeOptions(fields.getMap(2)));
      case 0x11 -> new Begin(decodeOptions(fields.getMap(0)));
      case 0x12 -> Simple.COMMIT;
      case 0x13 -> Simple.ROLLBACK;
      case DISCARD_TAG, PULL_TAG -> decodeFetch(message.tag() == DISCARD_TAG, fields.getMap(0));
      case 0x54 -> Simple.TELEMETRY;
      case 0x66 -> new Route(decodeOptions(fields.getMap(2)));
      case 0x6A -> new Logon(findToken(fields.getMap(0)));
      case LOGOFF_TAG -> Simple.LOGOFF;
      default ->
          throw BoltFailure.createViolation("Unknown message 0x%02X".formatted(message.tag()));
    };
  }

  /** Returns the tag of an encoded message, or -1 if it has none. */
  static int peekTag(byte[] bytes) {
    return bytes.length >= 2 && (bytes[0] & 0xF0) == Markers.STRUCTURE ? bytes[1] & 0xFF : -1;
  }

  /** The password of the scheme {@code basic} and the token of {@code bearer} share a field. */
  private static @Nullable String findToken(Map<String, Object> entries) {
    return Fields.findEntry(entries, "credentials", String.class);
  }

  private static NotificationFilter decodeFilter(Map<String, Object> entries) {
    return new NotificationFilter(
        Fields.findEntry(entries, "notifications_minimum_severity", String.class),
        Fields.findStrings(entries, "notifications_disabled_categories"));
  }

  private static Options decodeOptions(Map<String, Object> entries) {
    Long timeoutMs = Fields.findEntry(entries, "tx_timeout", Long.class);
    if (timeoutMs != null && timeoutMs < 0) {
      throw BoltFailure.createViolation("tx_timeout must not be negative, but is " + timeoutMs);
    }
    Map<?, ?> metadata = Fields.findEntry(entries, "tx_metadata", Map.class);
    return new Options(
        requireNonNullElse(Fields.findStrings(entries, "bookmarks"), List.of()),
        // Zero asks for no timeout, which a node does not offer.
        timeoutMs == null || timeoutMs == 0 ? null : Duration.ofMillis(timeoutMs),
        metadata == null ? Map.of() : Values.asMap(metadata),
        "r".equals(Fields.findEntry(entries, "mode", String.class)),
        Fields.findEntry(entries, "db", String.class),
        Fields.findEntry(entries, "imp_user", String.class),
        decodeFilter(entries));
  }

  private static Fetch decodeFetch(boolean isDiscard, Map<String, Object> entries) {
    Long count = Fields.findEntry(entries, "n", Long.class);
    if (count == null || (count < 1 && count != -1)) {
      throw BoltFailure.createViolation("n must be positive or -1, but is " + count);
    }
    return new Fetch(
        isDiscard,
        count == -1 ? Long.MAX_VALUE : count,
        requireNonNullElse(Fields.findEntry(entries, "qid", Long.class), Fetch.LAST_QUERY));
  }
}
