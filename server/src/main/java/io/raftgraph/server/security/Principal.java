package io.raftgraph.server.security;

import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.AccessRole;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** An authenticated caller. Open calls keep it, and so see its revocation. Thread-safe. */
public final class Principal {
  /** The caller of health checks, and of every request while authentication is disabled. */
  public static final Principal ANONYMOUS =
      new Principal("", List.of(AccessRole.ROLE_ADMIN), () -> true, false);

  static final ErrorDetail UNAUTHENTICATED =
      Errors.createDetail(
          ErrorCode.UNAUTHENTICATED,
          "the access token is missing, unknown or revoked; send 'authorization: Bearer TOKEN'");

  private static final ErrorDetail UNCONFIRMED =
      Errors.createDetail(
          ErrorCode.UNAVAILABLE,
          "this node cannot confirm that the access token is still valid, because it has reached neither the metadata group nor a majority of the nodes since its start or for security.credential_timeout; retry on another node. If the majority is lost or was rebooted, restart this node with security.allow_unconfirmed_recovery=true to use status, confirm-disk and force-leader");

  private final String name;
  private final BooleanSupplier isConfirmed;
  private final boolean allowsUnconfirmedRecovery;
  private final Set<AccessRole> roles;
  private volatile boolean isRevoked;

  Principal(
      String name,
      List<AccessRole> grantedRoles,
      BooleanSupplier isConfirmed,
      boolean allowsUnconfirmedRecovery) {
    this.allowsUnconfirmedRecovery = allowsUnconfirmedRecovery;
    this.isConfirmed = isConfirmed;
    this.name = name;
    this.roles =
        grantedRoles.contains(AccessRole.ROLE_ADMIN)
            ? EnumSet.allOf(AccessRole.class)
            : EnumSet.of(AccessRole.ROLE_ANY);
    roles.addAll(grantedRoles);
  }

  public String getName() {
    return name;
  }

  /** Returns the error for a call that needs {@code role}, or null if the call is allowed. */
  public @Nullable ErrorDetail findRefusal(AccessRole role) {
    return findRefusal(role, false);
  }

  /**
   * A force-leader or confirm-disk call, and the calls that any token allows, are needed to recover
   * from a lost majority.
   */
  public @Nullable ErrorDetail findRefusal(AccessRole role, boolean isRecoveryCall) {
    ErrorDetail refusal = findCachedRefusal(role);
    boolean isExempt = allowsUnconfirmedRecovery && (isRecoveryCall || role == AccessRole.ROLE_ANY);
    return refusal != null || isExempt || isConfirmed.getAsBoolean() ? refusal : UNCONFIRMED;
  }

  /** Like {@link #findRefusal}, but relies on the cached credential whatever its age. */
  public @Nullable ErrorDetail findCachedRefusal(AccessRole role) {
    if (isRevoked) {
      return UNAUTHENTICATED;
    }
    return roles.contains(role)
        ? null
        : Errors.createDetail(
            ErrorCode.PERMISSION_DENIED, "credential '" + name + "' lacks " + role);
  }

  void revoke() {
    isRevoked = true;
  }
}
