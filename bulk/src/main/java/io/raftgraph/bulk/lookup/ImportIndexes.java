package io.raftgraph.bulk.lookup;

import java.io.Closeable;
import java.io.IOException;

/** What the rows of an import need to know about each other. */
public record ImportIndexes(VertexLabelIndex labels, DerivedKeys keys, PropertySets sets)
    implements Closeable {
  public ImportIndexes() throws IOException {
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
