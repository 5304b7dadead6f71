package io.raftgraph.server.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The web console's static files. They hold no data, so they need no token. Thread-safe. */
final class ConsoleFiles {
  private static final String JAVASCRIPT = "text/javascript; charset=utf-8";
  private static final String VIEWER_RESOURCE =
      "/META-INF/resources/webjars/cytoscape/3.33.1/dist/cytoscape.min.js";

  /** Stored text cannot run as a script, and no other page can frame the console. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private record StaticFile(String contentType, byte[] content) {}

  private final Map<String, StaticFile> filesByPath = new HashMap<>();

  ConsoleFiles() {
    addFile("/", "/console/index.html", "text/html; charset=utf-8");
    addFile("/console/style.css", "/console/style.css", "text/css; charset=utf-8");
    addFile("/console/cytoscape.js", VIEWER_RESOURCE, JAVASCRIPT);
    for (String name :
        List.of("main", "api", "dom", "query", "values", "graph", "stream", "cluster")) {
      addFile("/console/" + name + ".js", "/console/" + name + ".js", JAVASCRIPT);
    }
  }

  boolean hasFile(String path) {
    return filesByPath.containsKey(path);
  }

  FullHttpResponse createResponse(String path) {
    StaticFile file = requireNonNull(filesByPath.get(path));
    FullHttpResponse response =
        HttpResponses.createResponse(
            HttpResponseStatus.OK, file.contentType(), Unpooled.wrappedBuffer(file.content()));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .set(HttpHeaderNames.CACHE_CONTROL, "no-cache")
        .set("cross-origin-opener-policy", "same-origin");
    return response;
  }

  private void addFile(String path, String resource, String contentType) {
    try (InputStream input =
        requireNonNull(ConsoleFiles.class.getResourceAsStream(resource), resource)) {
      filesByPath.put(path, new StaticFile(contentType, input.readAllBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
