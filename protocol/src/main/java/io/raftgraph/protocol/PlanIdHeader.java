package io.raftgraph.protocol;

import io.grpc.Metadata;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.RecoveryPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The header that keeps a call away from the nodes that {@code admin force-leader} has fenced. Its
 * value is the id of the last of {@code ClusterMap.recovery_plans}, as an unsigned decimal number.
 */
public final class PlanIdHeader {
  public static final Metadata.Key<String> KEY =
      Metadata.Key.of("raftgraph-plan-id", Metadata.ASCII_STRING_MARSHALLER);

  private PlanIdHeader() {}

  public static String formatValue(RecoveryPlan plan) {
    return Long.toUnsignedString(plan.getId());
  }

  /**
   * Refuses a call unless the node runs its plan or a successor.
   *
   * @param headerValue null accepts every node
   * @throws RaftGraphException UNAVAILABLE, so that the client tries another node
   */
  public static void checkPlan(@Nullable String headerValue, List<RecoveryPlan> nodePlans) {
    if (headerValue != null
        && nodePlans.stream().map(PlanIdHeader::formatValue).noneMatch(headerValue::equals)) {
      throw new RaftGraphException(
          ErrorCode.UNAVAILABLE,
          "the node has not followed the admin force-leader of this client's raftgraph-plan-id; if that plan was given up, create a new client");
    }
  }
}
