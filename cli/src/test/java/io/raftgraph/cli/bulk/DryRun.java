package io.raftgraph.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.raftgraph.bulk.table.JsonLinesTable;
import io.raftgraph.cli.Main;
import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.server.json.ProtoJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The result of {@code raftgraph import --dry-run} with all mutations previewed. */
record DryRun(int exitCode, List<String> outputLines, String errorOutput, Path rejectsFile) {
  /**
   * Runs the command with {@code options}, which are separated by spaces, followed by {@code
   * files}.
   */
  static DryRun runImport(String options, Path... files) {
    Path rejectsFile = files[0].resolveSibling("rejects.jsonl");
    List<String> arguments =
        new ArrayList<>(List.of("import", "--rejects", rejectsFile.toString()));
    arguments.addAll(List.of(("--dry-run --preview 1000 --format json " + options).split(" ")));
    Stream.of(files).map(Path::toString).forEach(arguments::add);
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitCode =
        Main.execute(
            new PrintWriter(output),
            new PrintWriter(errorOutput),
            arguments.toArray(String[]::new));
    assertThat(errorOutput.toString()).as("no stack trace").doesNotContain("\tat ");
    return new DryRun(
        exitCode, output.toString().lines().toList(), errorOutput.toString(), rejectsFile);
  }

  List<PutEdge> getEdges() {
    return streamMutations().filter(Mutation::hasPutEdge).map(Mutation::getPutEdge).toList();
  }

  List<PutVertex> getVertices() {
    return streamMutations().filter(Mutation::hasPutVertex).map(Mutation::getPutVertex).toList();
  }

  List<Map<String, Object>> getVertexProperties() {
    return getVertices().stream()
        .map(vertex -> Elements.toMap(vertex.getPropertiesList()))
        .toList();
  }

  JsonNode getReport() throws IOException {
    return JsonLinesTable.MAPPER.readTree(outputLines.getLast());
  }

  void assertRefusal(String... expectedFragments) {
    assertThat(errorOutput).contains(expectedFragments);
    assertThat(exitCode).isEqualTo(1);
    assertThat(outputLines).isEmpty();
  }

  private Stream<Mutation> streamMutations() {
    assertThat(outputLines).as(errorOutput).isNotEmpty();
    return outputLines.stream()
        .limit(outputLines.size() - 1)
        .map(line -> ProtoJson.parse(line.getBytes(UTF_8), Mutation.newBuilder()).build());
  }
}
