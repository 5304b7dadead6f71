package io.raftgraph.engine.stream.fetch;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;

/**
 * The answer to a {@link FetchRequest}.
 *
 * @param position the position after {@code items}
 * @param items encoded {@code changes} or {@code rows} fields of a {@code StreamBatch}; valid only
 *     while the reply is being handled
 */
public record FetchReply(ResumeToken position, long nextIndex, Progress progress, Slice items) {
  /** How the position compares to what the replica can serve. */
  public enum Progress {
    BEHIND,
    CAUGHT_UP,
    AHEAD,
    /** The position is unchanged, because the request did not accept the size of the next batch. */
    TOO_LARGE
  }

  private static final List<Progress> PROGRESS_BY_CODE =
      List.of(Progress.BEHIND, Progress.CAUGHT_UP, Progress.AHEAD, Progress.TOO_LARGE);

  /** One change answers all waiting fetches at once, and a full live link drops Raft messages. */
  private static final int MAX_LIVE_REPLY_BYTES = 64 << 10;

  /** Answers {@code request}, with {@link Progress#TOO_LARGE} if it does not accept this reply. */
  void sendTo(Caller caller, FetchRequest request, int localNodeId) {
    if (items.length() <= MAX_LIVE_REPLY_BYTES) {
      writeTo(caller.reply());
    } else if (request.acceptsLargeReply() || caller.getNodeId() == localNodeId) {
      writeTo(caller.replyOnBulkLink());
    } else {
      new FetchReply(request.position(), request.nextIndex(), Progress.TOO_LARGE, new Slice())
          .writeTo(caller.reply());
    }
  }

  void writeTo(WireWriter output) {
    position.writeTo(output);
    items.writeDelimited(
        output.writeVarint(nextIndex).writeByte(PROGRESS_BY_CODE.indexOf(progress)));
  }

  static FetchReply readFrom(WireReader input) {
    return new FetchReply(
        ResumeToken.readFrom(input),
        input.readVarint(),
        PROGRESS_BY_CODE.get(input.readByte()),
        new Slice().readDelimited(input));
  }
}
