package io.raftgraph.bulk.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.TraversalIndexSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SchemaFileTest {
  @Test
  void traversalIndexIsReadAndPrinted(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("schema.yaml");
    Files.writeString(
        file,
        """
        traversal_index:
          vertices: {account: [risk], card: []}
          edges:
            paid: {directions: [out, in], properties: [amount], whole_edges: true}
        """);

    Schema schema = SchemaFile.read(file);

    TraversalIndexSchema index = schema.getTraversalIndex();
    assertThat(index.getVerticesOrThrow("account").getNamesList()).containsExactly("risk");
    assertThat(index.getVerticesOrThrow("card").getNamesList()).isEmpty();
    assertThat(index.getEdgesOrThrow("paid").getDirectionsList()).containsExactly("out", "in");
    assertThat(index.getEdgesOrThrow("paid").getWholeEdges()).isTrue();
    assertThat(SchemaFile.read(Files.writeString(file, SchemaFile.format(schema))))
        .isEqualTo(schema);
  }
}
