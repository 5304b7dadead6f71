package io.raftgraph.cypher.function;

import static io.raftgraph.cypher.value.StaticType.DURATION;
import static io.raftgraph.cypher.value.StaticType.INSTANT;
import static io.raftgraph.cypher.value.StaticType.INTEGER;
import static io.raftgraph.cypher.value.StaticType.MAP;
import static io.raftgraph.cypher.value.StaticType.STRING;

import io.raftgraph.cypher.temporal.Durations;
import io.raftgraph.cypher.temporal.Instants;
import io.raftgraph.cypher.value.StaticType;
import io.raftgraph.cypher.value.ValueType;
import io.raftgraph.cypher.value.Values;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** The constructors, clocks and differences of temporal values. */
final class TemporalFunctions {
  private TemporalFunctions() {}

  static void register(FunctionRegistry registry) {
    addInstantType(registry, "date", ValueType.DATE);
    addInstantType(registry, "datetime", ValueType.DATE_TIME);
    addInstantType(registry, "localdatetime", ValueType.LOCAL_DATE_TIME);
    addInstantType(registry, "time", ValueType.TIME);
    addInstantType(registry, "localtime", ValueType.LOCAL_TIME);
    StaticType dateTime = StaticType.of(ValueType.DATE_TIME);
    registry.add(
        "datetime.fromEpoch",
        Signature.of(dateTime, INTEGER, INTEGER),
        (arguments, _) ->
            Instant.ofEpochSecond((Long) arguments[0], (Long) arguments[1]).atZone(ZoneOffset.UTC));
    registry.addUnary(
        "datetime.fromEpochMillis",
        dateTime,
        INTEGER,
        epochMs -> Instant.ofEpochMilli((Long) epochMs).atZone(ZoneOffset.UTC));
    registry.add(
        "timestamp",
        Signature.of(INTEGER),
        (_, environment) -> environment.getTime(Environment.TimeSource.STATEMENT).toEpochMilli());
    registry.addUnary("duration", DURATION, STRING.or(MAP).or(DURATION), Durations::create);
    addDifference(
        registry,
        "duration.between",
        Set.of(ChronoUnit.MONTHS, ChronoUnit.DAYS, ChronoUnit.SECONDS));
    addDifference(registry, "duration.inMonths", Set.of(ChronoUnit.MONTHS));
    addDifference(registry, "duration.inDays", Set.of(ChronoUnit.DAYS));
    addDifference(registry, "duration.inSeconds", Set.of(ChronoUnit.SECONDS));
  }

  private static void addInstantType(FunctionRegistry registry, String name, ValueType type) {
    StaticType result = StaticType.of(type);
    registry.add(
        name,
        Signature.of(result, STRING.or(MAP).or(INSTANT)).withOptionalLast(),
        (arguments, environment) -> {
          Instant now = environment.getTime(Environment.TimeSource.STATEMENT);
          return arguments.length == 0
              ? Instants.getCurrent(type, "Z", now)
              : Instants.create(type, arguments[0], now);
        });
    for (Environment.TimeSource source : Environment.TimeSource.values()) {
      registry.add(
          name + "." + source.name().toLowerCase(Locale.ROOT),
          Signature.of(result, STRING).withOptionalLast(),
          (arguments, environment) ->
              Instants.getCurrent(
                  type, arguments.length == 0 ? "Z" : arguments[0], environment.getTime(source)));
    }
    registry.add(
        name + ".truncate",
        Signature.of(result, STRING, INSTANT, MAP).withOptionalLast(),
        (arguments, environment) ->
            Instants.truncate(
                type,
                (String) arguments[0],
                arguments[1],
                arguments.length > 2 ? Values.asMap(arguments[2]) : Map.of(),
                environment.getTime(Environment.TimeSource.STATEMENT)));
  }

  private static void addDifference(FunctionRegistry registry, String name, Set<ChronoUnit> units) {
    registry.add(
        name,
        Signature.of(DURATION, INSTANT, INSTANT),
        (arguments, _) -> Durations.measureBetween(arguments[0], arguments[1], units));
  }
}
