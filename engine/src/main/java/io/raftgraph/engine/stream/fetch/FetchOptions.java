package io.raftgraph.engine.stream.fetch;

import io.raftgraph.engine.stream.ChangeFilter;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * The parameters that all fetches of one subscription share.
 *
 * @param endSequence no later change is returned
 * @param maxBytes a reply ends with the item that reaches this size
 * @param group if not empty, the fetch fails once an epoch above {@code epoch} owns the shard
 * @param isProbe whether the fetch only describes a group, so that no consumer sees its result
 */
public record FetchOptions(
    ChangeFilter filter,
    long endSequence,
    int maxBytes,
    String group,
    long epoch,
    boolean hasRowTokens,
    boolean isProbe) {
  public FetchOptions(
      ChangeFilter filter,
      long endSequence,
      int maxBytes,
      String group,
      long epoch,
      boolean hasRowTokens) {
    this(filter, endSequence, maxBytes, group, epoch, hasRowTokens, false);
  }

  public FetchOptions limitBytes(int limitBytes) {
    return new FetchOptions(
        filter, endSequence, Math.min(maxBytes, limitBytes), group, epoch, hasRowTokens, isProbe);
  }

  void writeTo(WireWriter output) {
    filter.writeTo(output);
    output
        .writeLong(endSequence)
        .writeVarint(maxBytes)
        .writeString(group)
        .writeVarint(epoch)
        .writeBoolean(hasRowTokens)
        .writeBoolean(isProbe);
  }

  static FetchOptions readFrom(WireReader input) {
    return new FetchOptions(
        ChangeFilter.readFrom(input),
        input.readLong(),
        input.readVarint32(),
        input.readString(),
        input.readVarint(),
        input.readBoolean(),
        input.readBoolean());
  }
}
