package io.raftgraph.cli.bulk;

import java.io.Closeable;
import java.io.IOException;

/** What the rows of an import need to know about each other. */
record ImportIndexes(VertexLabelIndex labels, DerivedKeys keys, PropertySets sets)
    implements Closeable {
  ImportIndexes() throws IOException {
    this(new VertexLabelIndex(), new DerivedKeys(), new PropertySets());
  }

  @Override
  public void close() throws IOException {
    try (labels;
        keys) {
      sets.close();
    }
  }
}
