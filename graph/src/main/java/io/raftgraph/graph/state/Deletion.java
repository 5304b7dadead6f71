package io.raftgraph.graph.state;

import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Change.Cause;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A {@code delete_edges} or {@code delete_vertex} in progress. It is a system value from its
 * evaluation until its last step, so a new leader resumes it.
 */
public final class Deletion {
  public static final String KEY_PREFIX = "deletion/";

  private static final int INCLUDES_VERTEX = 1;

  /** From feature level 2 on. */
  private static final int INCLUDES_UPDATES = 2;

  private final DeleteEdges selector;
  private final boolean includesVertex;
  private final boolean includesUpdates;

  /** The encoding of {@link #lastVersions}, which is up to eight times shorter. */
  private final Slice encodedLastVersions;

  /** By source shard: the last version of that shard's edges that this shard had at the start. */
  private long @Nullable [] lastVersions;

  private final @Nullable RequestKey versionKey;
  private final Slice origin;

  private Deletion(
      DeleteEdges selector,
      int flags,
      Slice encodedLastVersions,
      @Nullable RequestKey versionKey,
      Slice origin) {
    this.selector = selector;
    includesVertex = (flags & INCLUDES_VERTEX) != 0;
    includesUpdates = (flags & INCLUDES_UPDATES) != 0;
    this.encodedLastVersions = encodedLastVersions;
    this.versionKey = versionKey;
    this.origin = origin;
  }

  /** Returns the prefix of the system value keys of the deletions that {@code request} started. */
  public static String getKeyPrefix(RequestKey request) {
    HexFormat hex = HexFormat.of();
    return KEY_PREFIX + hex.toHexDigits(request.high()) + hex.toHexDigits(request.low()) + "/";
  }

  public static Deletion decode(byte[] encoded) {
    WireReader input = new WireReader(encoded);
    DeleteEdges selector = input.readMessage(DeleteEdges.parser());
    int flags = input.readByte();
    int offset = input.position();
    for (int count = input.readVarint32(); count > 0; count--) {
      var _ = input.readVarint();
    }
    Slice lastVersions = new Slice().wrap(encoded, offset, input.position() - offset);
    RequestKey versionKey = input.hasRemaining() ? RequestKey.decode(input) : null;
    Slice origin = input.hasRemaining() ? new Slice().readDelimited(input) : new Slice();
    return new Deletion(selector, flags, lastVersions, versionKey, origin);
  }

  public DeleteEdges getSelector() {
    return selector;
  }

  /** Returns the origin that every change of this deletion records. */
  public Slice getOrigin() {
    return origin;
  }

  public Slice getVertex() {
    return Slice.of(selector.getVertex().toByteArray());
  }

  /** Returns whether an edge from {@code sourceShard} had {@code version} at the start. */
  public boolean includesVersion(int sourceShard, long version) {
    if (lastVersions == null) {
      WireReader input = new WireReader(encodedLastVersions.toByteArray());
      lastVersions = new long[input.readVarint32()];
      Arrays.setAll(lastVersions, _ -> input.readVarint());
    }
    return version <= lastVersions[sourceShard];
  }

  /** Returns whether this deletion removes that edge half of its vertex. */
  boolean coversHalf(
      EdgeDirection direction, Slice label, int sourceShard, long version, long timestampMs) {
    return SelectedEdgeCursor.selectsEdge(selector, direction, label, timestampMs)
        && includesVersion(sourceShard, version);
  }

  public boolean isErasure() {
    return selector.getErase();
  }

  /** Returns whether an edge that is updated meanwhile is deleted too. */
  public boolean coversUpdates() {
    return includesUpdates || isErasure();
  }

  public Cause getEdgeCause() {
    if (isErasure()) {
      return Cause.ERASURE;
    }
    return includesVertex ? Cause.CASCADE : Cause.WRITE;
  }

  boolean includesVertex() {
    return includesVertex;
  }

  /**
   * Returns the key for {@link DeletionVersions}, or null if an earlier release stored this
   * deletion.
   */
  @Nullable RequestKey getVersionKey() {
    return versionKey;
  }

  static byte[] appendRequest(byte[] encoded, RequestKey versionKey, Slice origin) {
    WireWriter output = new WireWriter().writeRaw(encoded);
    versionKey.encode(output);
    if (!origin.isEmpty()) {
      origin.writeDelimited(output);
    }
    return output.toByteArray();
  }

  static byte[] encode(DeleteEdges selector, boolean includesVertex, long[] lastVersions) {
    return encode(selector, includesVertex, false, lastVersions);
  }

  static byte[] encode(
      DeleteEdges selector, boolean includesVertex, boolean includesUpdates, long[] lastVersions) {
    WireWriter output = new WireWriter().writeMessage(selector);
    output.writeByte(
        (includesVertex ? INCLUDES_VERTEX : 0) | (includesUpdates ? INCLUDES_UPDATES : 0));
    output.writeVarint(lastVersions.length);
    for (long version : lastVersions) {
      output.writeVarint(version);
    }
    return output.toByteArray();
  }
}
