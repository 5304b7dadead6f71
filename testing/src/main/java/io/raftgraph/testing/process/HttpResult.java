package io.raftgraph.testing.process;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** A complete HTTP response. */
public record HttpResult(int statusCode, String body) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  public static HttpResult send(HttpClient client, HttpRequest.Builder request) {
    HttpResponse<String> response =
        client
            .sendAsync(
                request.version(HttpClient.Version.HTTP_1_1).build(),
                HttpResponse.BodyHandlers.ofString())
            .join();
    return new HttpResult(response.statusCode(), response.body());
  }

  public JsonNode parseJson() {
    return parseJson(body);
  }

  static JsonNode parseJson(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (JsonProcessingException e) {
      throw new AssertionError("expected JSON, but got: " + text, e);
    }
  }

  /** Returns {@code error.code} of the body, or the empty string. */
  public String getErrorCode() {
    return parseJson().at("/error/code").asText();
  }
}
