package io.raftgraph.cli.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Message;
import io.raftgraph.server.json.ProtoJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that give a request as JSON. A command's other options add to that request. */
public final class JsonRequestOptions {
  @Option(names = "--json", paramLabel = "JSON", description = "The request, as in the HTTP API.")
  @Nullable String json;

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "Read the JSON request from FILE, or from standard input if FILE is -.")
  @Nullable Path file;

  /** Adds the JSON request, if there is one, to {@code builder} and returns {@code builder}. */
  public <B extends Message.Builder> B readRequest(B builder) throws IOException {
    if (file != null) {
      ProtoJson.parse(
          file.toString().equals("-") ? System.in.readAllBytes() : Files.readAllBytes(file),
          builder);
    }
    return json == null ? builder : ProtoJson.parse(json.getBytes(UTF_8), builder);
  }
}
