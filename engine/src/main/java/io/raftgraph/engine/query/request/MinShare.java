package io.raftgraph.engine.query.request;

import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.PropertySource;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.Aggregator;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Share;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The definition of a step's {@code min_share}. Not thread-safe. */
public final class MinShare {
  private final Share share;
  private final Slice propertyName;
  private final PropertyReader reader = new PropertyReader();

  public MinShare(Share share) {
    this.share = share;
    this.propertyName = Slice.of(share.getProperty());
  }

  /** Returns the aggregate over the edges of {@code min_share.of}. */
  public static AggregateRequest createTotalRequest(Share share) {
    return AggregateRequest.newBuilder().addSum(share.getProperty()).build();
  }

  /** Adds the compared property to the returned {@code propertyNames}; null stands for all. */
  public static @Nullable List<String> extendProjection(
      @Nullable List<String> propertyNames, Share share) {
    return propertyNames == null
        ? null
        : Stream.concat(propertyNames.stream(), Stream.of(share.getProperty())).toList();
  }

  /**
   * Returns the value that an edge must exceed, given the result of {@link #createTotalRequest}.
   */
  public double getThreshold(Aggregator total) {
    return share.getFraction() * total.getFirstSum();
  }

  public boolean acceptsEdge(PropertySource edge, double threshold) {
    return edge.findProperty(propertyName, reader)
        && switch (reader.kind()) {
          case INTEGER_VALUE -> (double) reader.integerValue() > threshold;
          case DOUBLE_VALUE -> reader.doubleValue() > threshold;
          default -> false;
        };
  }
}
