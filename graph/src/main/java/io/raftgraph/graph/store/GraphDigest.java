package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;

/**
 * A fingerprint of the rows of a view that is independent of its layers, dictionaries and format.
 * Each hash is the wrapping sum of its rows' hashes. Both halves of an edge hash alike, so summed
 * over all shards with no mirror in flight, the out and in values are equal.
 */
public record GraphDigest(
    long vertexCount,
    long outEdgeCount,
    long inEdgeCount,
    long vertexHash,
    long outEdgeHash,
    long inEdgeHash) {

  /** Reads every row of {@code view}, so it belongs on a background thread. */
  public static GraphDigest compute(GraphView view) {
    long[] counts = new long[3];
    long[] hashes = new long[3];
    WireWriter row = new WireWriter();
    RowCursor rows = new RowCursor(view, new byte[0]);
    while (rows.next()) {
      row.clear().writeLong(rows.version());
      rows.properties().writeDelimited(row);
      if (rows.isVertex()) {
        rows.vertex().writeDelimited(row);
      } else {
        rows.source().writeDelimited(row);
        rows.label().writeDelimited(row);
        rows.target().writeDelimited(row);
        rows.key().writeDelimited(row);
        row.writeLong(rows.timestampMs());
      }
      int kind = rows.isVertex() ? 0 : 1 + rows.direction().ordinal();
      counts[kind]++;
      hashes[kind] += Slice.hash64(row.array(), 0, row.size());
    }
    return new GraphDigest(counts[0], counts[1], counts[2], hashes[0], hashes[1], hashes[2]);
  }
}
