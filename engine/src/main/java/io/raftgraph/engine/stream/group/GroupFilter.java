package io.raftgraph.engine.stream.group;

import io.raftgraph.engine.stream.ChangeFilter;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.StreamFilter;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.TreeSet;
import java.util.UUID;

/**
 * The filter of a consumer group. A token covers the changes that its stream's filter dropped, so
 * all streams of a group need the same one.
 *
 * @param message has sorted, distinct values, so that equal selections are equal messages
 */
record GroupFilter(StreamFilter message) {
  static final GroupFilter ALL = new GroupFilter(StreamFilter.getDefaultInstance());

  /** Throws {@link RaftGraphException} if a subscription could not have {@code filter}. */
  static GroupFilter fromMessage(StreamFilter filter) {
    SubscribeRequest request =
        SubscribeRequest.newBuilder()
            .addAllOperationsValue(filter.getOperationsValueList())
            .addAllLabels(filter.getLabelsList())
            .build();
    ChangeFilter.fromRequest(request);
    return fromRequest(request);
  }

  static GroupFilter fromRequest(SubscribeRequest request) {
    return new GroupFilter(
        StreamFilter.newBuilder()
            .addAllOperationsValue(new TreeSet<>(request.getOperationsValueList()))
            .addAllLabels(new TreeSet<>(request.getLabelsList()))
            .build());
  }

  /** Returns a hash of 64 bits, which is 0 for {@link #ALL}. Every acknowledgement logs it. */
  long computeDigest() {
    return equals(ALL) ? 0 : UUID.nameUUIDFromBytes(message.toByteArray()).getMostSignificantBits();
  }

  /** Throws {@code CONDITION_FAILED} unless {@code requested} equals this filter of a group. */
  void checkRequested(String group, GroupFilter requested) {
    if (!equals(requested)) {
      throw new RaftGraphException(
          ErrorCode.CONDITION_FAILED,
          "group %s has %s, but the request has %s, which would make the group skip changes; use the group's filter or another group, or stop its members and set the filter with `raftgraph group update`"
              .formatted(group, formatText(), requested.formatText()));
    }
  }

  void writeTo(WireWriter output) {
    output.writeMessage(message);
  }

  static GroupFilter readFrom(WireReader input) {
    return new GroupFilter(input.readMessage(StreamFilter.parser()));
  }

  private String formatText() {
    return equals(ALL)
        ? "no filter"
        : "the filter operations=%s labels=%s"
            .formatted(message.getOperationsList(), message.getLabelsList());
  }
}
