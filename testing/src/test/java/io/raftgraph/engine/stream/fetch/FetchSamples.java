package io.raftgraph.engine.stream.fetch;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.stream.ChangeFilter;
import io.raftgraph.engine.stream.SnapshotCursor;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.testing.upgrade.Samples;
import java.util.List;

/** See {@link Samples}. */
public final class FetchSamples {
  private FetchSamples() {}

  public static void addTo(Samples samples) {
    samples.add("ResumeToken", Samples.TOKEN::writeTo);
    samples.add(
        "ResumeToken in a snapshot",
        new SnapshotCursor(201, 202, ByteString.copyFromUtf8("row"))
                .applyTo(Samples.TOKEN)
                .withRun(203)
            ::writeTo);
    samples.add("ResumeToken with a pin", Samples.TOKEN.withCatchUpPin(201)::writeTo);
    FetchOptions options =
        new FetchOptions(
            new ChangeFilter(6, List.of(Slice.of("paid"))), 201, 202, "group", 203, true, false);
    samples.add("FetchRequest", new FetchRequest(Samples.TOKEN, 204, 205, options, true)::writeTo);
    for (FetchReply.Progress progress : FetchReply.Progress.values()) {
      samples.add(
          "FetchReply " + progress,
          new FetchReply(Samples.TOKEN, 201, progress, Slice.of("items"))::writeTo);
    }
  }
}
