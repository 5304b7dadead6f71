package io.raftgraph.engine.metadata;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.protocol.v1.Problem;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;

/**
 * The TTLs that a rebuild of the metadata group has suspended. The lost history may have removed or
 * raised any TTL, and a delete is irreversible. The stored value is a TTL of 0, followed by the
 * former TTL; setting or removing the TTL replaces it.
 */
public final class SuspendedTtls {
  private SuspendedTtls() {}

  public static byte[] suspendTtl(byte[] value) {
    long ttlMs = new WireReader(value).readLong();
    return ttlMs == 0 ? value : new WireWriter().writeLong(0).writeLong(ttlMs).toByteArray();
  }

  static List<Problem> listProblems(MetadataStore metadata) {
    return metadata.list(SystemKeys.EDGE_TTL_PREFIX).entrySet().stream()
        .filter(entry -> entry.getValue().bytes().length > Long.BYTES)
        .map(entry -> createProblem(entry.getKey(), entry.getValue().bytes()))
        .toList();
  }

  private static Problem createProblem(String key, byte[] value) {
    String label = key.substring(SystemKeys.EDGE_TTL_PREFIX.length());
    return Problem.newBuilder()
        .setSeverity(Problem.Severity.WARNING)
        .setDescription(
            "The TTL of edge label '%s' (%s) is suspended: `admin force-leader` or a promotion may have lost a change of it."
                .formatted(
                    TextFormat.escapeBytes(ByteString.copyFromUtf8(label)),
                    Setting.formatDuration(
                        new WireReader(value, Long.BYTES, Long.BYTES).readLong())))
        .setRemedy("Set it again or remove it with `raftgraph admin ttl`.")
        .build();
  }
}
