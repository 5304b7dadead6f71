package io.raftgraph.server.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.SubscribeRequest;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the URL of {@code GET /v1/shards/{shard}/changes}. */
final class StreamQuery {
  private static final Pattern PATH = Pattern.compile("/v1/shards/(\\d{1,9})/changes");
  private static final Pattern PRINTABLE_NAME = Pattern.compile("[A-Za-z_-]{1,40}");

  private StreamQuery() {}

  static SubscribeRequest parseRequest(QueryStringDecoder uri) {
    Matcher path = PATH.matcher(uri.rawPath());
    if (!path.matches()) {
      throw createError("the path must be /v1/shards/{shard}/changes, with a shard number from 0");
    }
    SubscribeRequest.Builder request =
        SubscribeRequest.newBuilder().setShard(Integer.parseInt(path.group(1))).setRowTokens(true);
    Map<String, List<String>> parameters;
    try {
      // One character per byte, as in the request line, so that both forms are decoded together.
      parameters =
          new QueryStringDecoder(
                  uri.uri(), ISO_8859_1, true, Integer.MAX_VALUE, /* semicolonIsNormalChar= */ true)
              .parameters();
    } catch (IllegalArgumentException e) {
      throw createError("the query string has invalid percent-encoding");
    }
    parameters.forEach(
        (name, values) ->
            setParameter(request, name, values.stream().map(StreamQuery::decodeUtf8).toList()));
    return request.build();
  }

  private static String decodeUtf8(String bytes) {
    try {
      return UTF_8.newDecoder().decode(ISO_8859_1.encode(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw createError("the query string is not valid UTF-8");
    }
  }

  private static void setParameter(
      SubscribeRequest.Builder request, String name, List<String> values) {
    switch (name) {
      case "from" ->
          request.setFrom(
              parseChoice(
                  name,
                  getSingleValue(name, values),
                  listConstants(SubscribeRequest.From.values())));
      case "from_time_ms" -> request.setFromTimeMs(parseInteger(name, values));
      case "token" -> request.setToken(getSingleValue(name, values));
      case "after_sequence" -> request.setAfterSequence(parseInteger(name, values));
      case "follow" ->
          request.setFollow(parseChoice(name, getSingleValue(name, values), List.of(true, false)));
      case "explicit_release" ->
          request.setExplicitRelease(
              parseChoice(name, getSingleValue(name, values), List.of(true, false)));
      case "update_filter" ->
          request.setUpdateFilter(
              parseChoice(name, getSingleValue(name, values), List.of(true, false)));
      case "operations" ->
          splitValues(values)
              .forEach(
                  value ->
                      request.addOperations(
                          parseChoice(name, value, listConstants(Change.Operation.values()))));
      case "labels" -> request.addAllLabels(splitValues(values));
      case "label" -> request.addAllLabels(values);
      case "group" -> request.setGroup(getSingleValue(name, values));
      case "epoch" -> request.setEpoch(parseInteger(name, values));
      default ->
          throw createError(
              "unknown query parameter"
                  + (PRINTABLE_NAME.matcher(name).matches() ? " " + name : "")
                  + "; expected from, from_time_ms, token, after_sequence, follow, explicit_release, update_filter, operations, labels, label, group or epoch");
    }
  }

  private static String getSingleValue(String name, List<String> values) {
    if (values.size() != 1 || values.getFirst().isEmpty()) {
      throw createError(name + " must have exactly one non-empty value");
    }
    return values.getFirst();
  }

  private static List<String> splitValues(List<String> values) {
    return List.of(String.join(",", values).split(",", -1));
  }

  private static long parseInteger(String name, List<String> values) {
    try {
      return Long.parseLong(getSingleValue(name, values));
    } catch (NumberFormatException e) {
      throw createError(name + " must be a 64-bit integer");
    }
  }

  private static <T> T parseChoice(String name, String value, List<T> choices) {
    return choices.stream()
        .filter(choice -> choice.toString().equalsIgnoreCase(value))
        .findFirst()
        .orElseThrow(() -> createError(name + " must be one of " + choices));
  }

  /** Omits the unspecified first and the unrecognized last constant of a protobuf enum. */
  private static <E extends Enum<E>> List<E> listConstants(E[] constants) {
    return List.of(constants).subList(1, constants.length - 1);
  }

  private static RaftGraphException createError(String message) {
    return new RaftGraphException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
