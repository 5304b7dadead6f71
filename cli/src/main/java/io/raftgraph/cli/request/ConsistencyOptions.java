package io.raftgraph.cli.request;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Message;
import io.raftgraph.protocol.v1.Consistency;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that all read requests share. */
public final class ConsistencyOptions {
  @Option(
      names = "--consistency",
      paramLabel = "leader|follower",
      description = "A follower read may lag. Default: leader.")
  @Nullable Consistency consistency;

  @Option(
      names = "--max-lag",
      paramLabel = "DURATION",
      description = "With follower: the highest acceptable lag.")
  @Nullable Duration maxLag;

  @Option(
      names = "--bookmark",
      paramLabel = "BOOKMARK",
      description = "With follower: include the write that returned this bookmark.")
  @Nullable String bookmark;

  /** Sets the given options in the builder of any read request. */
  public void applyTo(Message.Builder request) {
    Descriptor type = request.getDescriptorForType();
    if (consistency != null) {
      request.setField(type.findFieldByName("consistency"), consistency.getValueDescriptor());
    }
    if (maxLag != null) {
      request.setField(type.findFieldByName("max_lag_ms"), maxLag.toMillis());
    }
    if (bookmark != null) {
      request.setField(type.findFieldByName("bookmark"), bookmark);
    }
  }
}
