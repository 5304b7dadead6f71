package io.raftgraph.cli.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.bulk.export.ExportFormat;
import io.raftgraph.bulk.policy.Policies;
import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.PutEdge;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GraphFileImportTest {
  private static final String EXPORTED_VERTEX =
      "{\"put_vertex\":{\"vertex\":{\"label\":\"a\",\"key\":\"1\"}}}\n";
  private static final String EXPORT_TRAILER = "{\"end\":{\"vertex_count\":2,\"edge_count\":0}}\n";

  @TempDir Path directory;

  @Test
  void neptuneEdgesTakeEndpointLabelsFromVertexFilesInAnyOrder() throws IOException {
    DryRun result =
        DryRun.runImport(
            "",
            writeFile(
                "e.csv", "~id,~from,~to,~label,dist:Int\n9,2,1,contains,809\n10,1,404,route,1\n"),
            writeFile(
                "v.csv",
                "~id,~label,code,lat:Double(single),tags:String[]\n1,airport,007,33,a;b\n2,country,US,,\n1,city,x,,\n"));
    assertThat(result.getVertexProperties())
        .containsExactly(
            Map.of("code", "007", "lat", 33.0, "tags", List.of("a", "b")), Map.of("code", "US"));
    assertThat(result.getEdges())
        .containsExactly(
            PutEdge.newBuilder()
                .setSource(Elements.createVertexId("country", "2"))
                .setLabel("contains")
                .setTarget(Elements.createVertexId("airport", "1"))
                .setKey("9")
                .setTimestampMs(0)
                .setTimestampMerge(PutEdge.TimestampMerge.KEEP)
                .addProperties(Elements.createProperty("dist", 809))
                .build());
    assertThat(result.errorOutput())
        .contains(
            "e.csv:3: column \"~to\": \"404\" is in no vertex file", "v.csv:4:", "another label");
  }

  @Test
  void neo4jIdSpacesSeparateEqualIds() throws IOException {
    DryRun result =
        DryRun.runImport(
            "--timestamp since",
            writeFile("people.csv", "personId:ID(Person),note:IGNORE\n1,x\n"),
            writeFile("movies.csv", ":ID(Movie),:LABEL\n1,Film\n"),
            writeFile(
                "roles.csv",
                ":START_ID(Person),since:date,:END_ID(Movie),:TYPE\n1,1970-01-02,1,ACTED_IN\n"));
    assertThat(result.getVertexProperties()).containsExactly(Map.of("personId", "1"), Map.of());
    PutEdge edge = result.getEdges().getFirst();
    assertThat(List.of(edge.getSource().getLabel(), edge.getLabel(), edge.getTarget().getLabel()))
        .containsExactly("Person", "ACTED_IN", "Film");
    assertThat(edge.getTimestampMs()).isEqualTo(86_400_000);
  }

  @Test
  void onlyAKeyMakesATotalsRow() throws IOException {
    assertThat(
            DryRun.runImport(
                    "--vertex-label account",
                    writeFile("v.csv", "~id,amount:int\n1,5\n2,6\nTotal,11\n"))
                .errorOutput())
        .contains("v.csv:4: the key \"Total\" looks like");
    assertThat(
            DryRun.runImport(
                    "--vertex-label account",
                    writeFile("v.csv", "~id,fee:double,note\n1,5.0,Total\n"))
                .errorOutput())
        .isEmpty();
  }

  @Test
  void dryRunOfAnEdgeFileAloneNamesWhatIsMissing() throws IOException {
    DryRun.runImport("--label route", writeFile("e.csv", "~from,~to\n1,2\n"))
        .assertRefusal("add the vertex files, or --vertex-label");
  }

  @Test
  void vertexLabelOptionReplacesTheVertexFile() throws IOException {
    assertThat(
            DryRun.runImport("--vertex-label account", writeFile("e.csv", "~from,~to\n1,2\n"))
                .getEdges())
        .extracting(PutEdge::getTarget)
        .containsExactly(Elements.createVertexId("account", "2"));
  }

  @Test
  void incompleteOrUnknownFileIsRefused() throws IOException {
    String start = ExportFormat.encodeHeader(Policies.NONE) + "\n" + EXPORTED_VERTEX;
    DryRun.runImport("", writeFile("a", start)).assertRefusal("truncated");
    DryRun.runImport("", writeFile("b", start + EXPORT_TRAILER)).assertRefusal("counts 2 rows");
    DryRun.runImport("", writeFile("c", "{\"raftgraph_export\":3}\n")).assertRefusal("format 3");
    DryRun.runImport("", writeFile("d", "{\"id\":2}\n")).assertRefusal("--edges");
    DryRun.runImport("", writeFile("e", "from,to\n1,2\n")).assertRefusal("--edges");
    DryRun.runImport("", directory.resolve("absent")).assertRefusal("no such file");
  }

  @Test
  void exportMayHoldOnlyPuts() throws IOException {
    DryRun result =
        DryRun.runImport(
            "",
            writeFile(
                "a",
                ExportFormat.encodeHeader(Policies.NONE)
                    + "\n"
                    + EXPORTED_VERTEX
                    + EXPORTED_VERTEX.replace("put_", "delete_")
                    + EXPORT_TRAILER));
    assertThat(result.getVertices()).hasSize(1);
    assertThat(result.errorOutput()).contains(":3: expected put_vertex or put_edge");
  }

  @Test
  void capitalizedNeptuneHeaderGivesLowerCaseNames() throws IOException {
    assertThat(
            DryRun.runImport("", writeFile("v.csv", "~ID,RUNWAYS:INT\n1,5\n"))
                .getVertexProperties())
        .containsExactly(Map.of("runways", 5L));
  }

  @Test
  void jsonArrayIsRefused() throws IOException {
    DryRun.runImport("", writeFile("rows.json", "[{}]")).assertRefusal("JSON array");
  }

  @Test
  void equalRowsOfTwoFilesAreSeparateEdges() throws IOException {
    String content = ":START_ID,:END_ID,:TYPE,amount:int\nann,bob,paid,900\n";
    assertThat(
            DryRun.runImport(
                    "--vertex-label account",
                    writeFile("a.csv", content),
                    writeFile("b.csv", content))
                .getEdges())
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  @Test
  void idSpacesThatShareALabelAndAnIdNeedPrefixes() throws IOException {
    Path[] files = {
      writeFile("customers.csv", "id:ID(Customer),name,:LABEL\n1,Ann,Person\n"),
      writeFile("employees.csv", "id:ID(Employee){label:Person},name\n1,Bob\n"),
      writeFile("edges.csv", ":START_ID(Customer),:END_ID(Employee)\n1,1\n")
    };
    DryRun.runImport("", files).assertRefusal("Customer", "Employee", "--prefix-id-spaces");
    assertThat(DryRun.runImport("--vertex-label Person", files[2]).errorOutput())
        .contains("edges.csv:2:", "another id space");

    PutEdge edge = DryRun.runImport("--prefix-id-spaces", files).getEdges().getFirst();
    assertThat(edge.getSource()).isEqualTo(Elements.createVertexId("Person", "Customer:1"));
    assertThat(edge.getTarget()).isEqualTo(Elements.createVertexId("Person", "Employee:1"));
  }

  @Test
  void neptuneRowsOfOneVertexUniteTheirArrays() throws IOException {
    String header = "~id,phone:String[],age:Int(single)\n";
    DryRun result =
        DryRun.runImport(
            "",
            writeFile("a.csv", header + "1,111,30\n2,9,\n1,444,invalid\n"),
            writeFile("b.csv", header + "1,222;333;111,31\n"));

    assertThat(result.getVertexProperties())
        .containsExactly(
            Map.of("age", 30L),
            Map.of("phone", List.of("9")),
            Map.of("age", 31L, "phone", List.of("111", "222", "333")));
  }

  @Test
  void neptuneRowsWithDifferentScalarsNeedAType() throws IOException {
    Path file = writeFile("v.csv", "~id,phone:String\n1,111\n1,222\n");
    DryRun.runImport("", file).assertRefusal("\"phone\"", "different values");
    assertThat(DryRun.runImport("--type phone:string[]", file).getVertexProperties())
        .last()
        .isEqualTo(Map.of("phone", List.of("111", "222")));
    assertThat(DryRun.runImport("--type phone:string", file).getVertexProperties())
        .last()
        .isEqualTo(Map.of("phone", "222"));
  }

  @Test
  void neo4jHeaderOptionsAreApplied() throws IOException {
    DryRun result =
        DryRun.runImport(
            "",
            writeFile(
                "v.csv",
                """
   :ID{id-type:long},at:datetime{timezone:Europe/Berlin},place:point{crs:WGS-84}
   1,1970-01-01T01:00,"{latitude:1.5, longitude:2}"
   2,1970-01-01 01:00 UTC,
   """));

    assertThat(result.getVertexProperties())
        .containsExactly(
            Map.of("at", 0L, "place", "{latitude:1.5, longitude:2}"), Map.of("at", 3_600_000L));
  }

  private Path writeFile(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content);
  }
}
