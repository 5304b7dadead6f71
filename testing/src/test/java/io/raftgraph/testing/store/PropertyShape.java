package io.raftgraph.testing.store;

import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutEdge;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Replaces the properties of the workload's edges. */
enum PropertyShape {
  PAYMENT,
  NONE,
  /** Adds a double, a boolean and a text of 0 to 39 bytes. */
  WIDE;

  List<Property> convertProperties(PutEdge edge) {
    return switch (this) {
      case PAYMENT -> edge.getPropertiesList();
      case NONE -> List.of();
      case WIDE -> {
        SplittableRandom random = new SplittableRandom(edge.getTimestampMs());
        List<Property> properties = new ArrayList<>(edge.getPropertiesList());
        properties.add(Elements.createProperty("note", "n".repeat(random.nextInt(40))));
        properties.add(Elements.createProperty("score", random.nextDouble()));
        properties.add(Elements.createProperty("settled", random.nextBoolean()));
        yield properties;
      }
    };
  }
}
