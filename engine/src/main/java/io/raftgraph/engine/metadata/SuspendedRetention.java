package io.raftgraph.engine.metadata;

import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.v1.Problem;
import io.raftgraph.protocol.v1.RetentionPolicy;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The retention policy after a rebuild of the metadata group. The lost history may have raised any
 * limit, and a delete is irreversible. The stored value is the former override, followed by a flag;
 * any update of the policy replaces it.
 */
public final class SuspendedRetention {
  private SuspendedRetention() {}

  /** {@code value} is null if the policy has no override. */
  public static byte[] suspendPolicy(byte @Nullable [] value) {
    RetentionPolicy override =
        value == null
            ? RetentionPolicy.getDefaultInstance()
            : new WireReader(value).readMessage(RetentionPolicy.parser());
    return new WireWriter().writeMessage(override).writeBoolean(true).toByteArray();
  }

  public static boolean isSuspended(@Nullable SystemValue value) {
    if (value == null) {
      return false;
    }
    WireReader input = new WireReader(value.bytes());
    input.skip(input.readVarint32());
    return input.hasRemaining();
  }

  static List<Problem> listProblems(MetadataStore metadata) {
    if (!isSuspended(metadata.get(SystemKeys.RETENTION_POLICY))) {
      return List.of();
    }
    return List.of(
        Problem.newBuilder()
            .setSeverity(Problem.Severity.WARNING)
            .setDescription(
                "The retention policy is suspended: `admin force-leader` may have lost a change of it. Only the disk space limits the logs, so erased data stays in them.")
            .setRemedy(
                "Run `raftgraph admin retention` with `--time` and `--size`, or with `--reset`.")
            .build());
  }
}
