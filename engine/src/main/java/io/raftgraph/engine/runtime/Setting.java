package io.raftgraph.engine.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The definition of a node setting.
 *
 * @param parser throws {@link IllegalArgumentException} with a description of the expected form
 */
public record Setting<T>(
    String key, String defaultText, String description, Function<String, T> parser) {
  private static final Pattern QUANTITY = Pattern.compile("(\\d{1,15})\\s*([A-Za-z]*)");
  private static final Map<String, Long> SIZE_UNITS =
      Map.of("B", 1L, "KiB", 1L << 10, "MiB", 1L << 20, "GiB", 1L << 30, "TiB", 1L << 40);
  private static final Map<String, Long> DURATION_UNITS =
      Map.of(
          "us",
          1_000L,
          "ms",
          1_000_000L,
          "s",
          TimeUnit.SECONDS.toNanos(1),
          "m",
          TimeUnit.MINUTES.toNanos(1),
          "h",
          TimeUnit.HOURS.toNanos(1),
          "d",
          TimeUnit.DAYS.toNanos(1));

  public static Setting<Duration> ofDuration(String key, String defaultText, String description) {
    return new Setting<>(key, defaultText, description, Setting::parseDuration);
  }

  public static Setting<Long> ofSize(String key, String defaultText, String description) {
    return new Setting<>(key, defaultText, description, Setting::parseSize);
  }

  /** Returns a size whose default is half of the machine's memory. */
  public static Setting<Long> ofMemorySize(String key, String description) {
    return ofMemorySize(key, 2, description);
  }

  /** Returns a size whose default is the machine's memory divided by {@code divisor}. */
  public static Setting<Long> ofMemorySize(String key, int divisor, String description) {
    return new Setting<>(
        key,
        "auto",
        "%s auto is %s of the machine's memory."
            .formatted(description, divisor == 2 ? "half" : "1/" + divisor),
        text ->
            text.equals("auto")
                ? ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                        .getTotalMemorySize()
                    / divisor
                : parseSize(text));
  }

  public static Setting<Integer> ofCount(String key, int defaultValue, String description) {
    return new Setting<>(key, Integer.toString(defaultValue), description, Setting::parseCount);
  }

  public static Setting<Boolean> ofBoolean(String key, boolean defaultValue, String description) {
    return ofChoice(key, defaultValue, description, List.of(true, false));
  }

  public static <E extends Enum<E>> Setting<E> ofEnum(
      String key, E defaultValue, String description) {
    return ofChoice(
        key,
        defaultValue,
        description,
        List.of(defaultValue.getDeclaringClass().getEnumConstants()));
  }

  /** Returns this setting, which refuses a duration or size of zero. */
  public Setting<T> requirePositive() {
    return new Setting<>(
        key,
        defaultText,
        description,
        text -> {
          T value = parser.apply(text);
          if ((value instanceof Duration duration && duration.isZero())
              || (value instanceof Long size && size == 0)) {
            throw new IllegalArgumentException("expected a value above zero");
          }
          return value;
        });
  }

  public static Duration parseDuration(String text) {
    return Duration.ofNanos(
        parseQuantity(text, DURATION_UNITS, "a duration such as 250ms, 5s, 30m, 24h or 7d"));
  }

  public static long parseSize(String text) {
    return parseQuantity(text, SIZE_UNITS, "a size such as 512B, 64KiB, 16MiB or 2GiB");
  }

  /** The inverse of {@link #parseDuration}, for whole milliseconds. */
  public static String formatDuration(long durationMs) {
    return durationMs > Long.MAX_VALUE / TimeUnit.MILLISECONDS.toNanos(1)
        ? durationMs + "ms"
        : formatQuantity(TimeUnit.MILLISECONDS.toNanos(durationMs), DURATION_UNITS);
  }

  /** The inverse of {@link #parseSize}. */
  public static String formatSize(long sizeBytes) {
    return formatQuantity(sizeBytes, SIZE_UNITS);
  }

  /** Uses the largest of {@code units} that divides {@code quantity}. */
  private static String formatQuantity(long quantity, Map<String, Long> units) {
    Map.Entry<String, Long> unit =
        units.entrySet().stream()
            .filter(candidate -> quantity % candidate.getValue() == 0)
            .max(Map.Entry.comparingByValue())
            .orElseThrow();
    return quantity / unit.getValue() + unit.getKey();
  }

  private static <T> Setting<T> ofChoice(
      String key, T defaultValue, String description, List<T> choices) {
    List<String> names =
        choices.stream().map(choice -> choice.toString().toLowerCase(Locale.ROOT)).toList();
    return new Setting<>(
        key,
        names.get(choices.indexOf(defaultValue)),
        description,
        text -> {
          int index = names.indexOf(text.toLowerCase(Locale.ROOT));
          if (index < 0) {
            throw new IllegalArgumentException("expected one of " + names);
          }
          return choices.get(index);
        });
  }

  private static int parseCount(String text) {
    if (!text.matches("[1-9]\\d{0,8}")) {
      throw new IllegalArgumentException("expected an integer from 1 to 999999999");
    }
    return Integer.parseInt(text);
  }

  private static long parseQuantity(String text, Map<String, Long> units, String expectedForm) {
    Matcher matcher = QUANTITY.matcher(text);
    Long unit = matcher.matches() ? units.get(matcher.group(2)) : null;
    if (unit == null || Long.parseLong(matcher.group(1)) > Long.MAX_VALUE / 2 / unit) {
      throw new IllegalArgumentException("expected " + expectedForm);
    }
    return Long.parseLong(matcher.group(1)) * unit;
  }
}
