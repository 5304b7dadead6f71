package io.raftgraph.server.security;

import com.google.common.collect.Sets;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.AccessRole;
import io.raftgraph.protocol.v1.Credential;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Maps access tokens to principals. Thread-safe. */
public final class Authenticator {
  static final String ROOT_NAME = "root";
  private static final String SCHEME = "Bearer ";

  private record SeedReply(Set<String> adminDigests, long timeNs) {}

  private final Optional<Credential> root;
  private volatile Map<String, Principal> principalsByHash = Map.of();
  private volatile List<Credential> credentials = List.of();
  private volatile Set<String> revokedHashes = Set.of();
  private volatile SeedReply seedReply = new SeedReply(Set.of(), 0);
  private final CredentialLease lease;
  private final boolean allowsUnconfirmedRecovery;
  private volatile boolean isLoaded;
  private volatile BooleanSupplier isBootstrapAllowed = () -> false;
  private volatile boolean isInClusterMap;

  /** Creates an authenticator that accepts every caller if {@code rootTokenHash} is empty. */
  public Authenticator(
      Optional<String> rootTokenHash, CredentialLease lease, boolean allowsUnconfirmedRecovery) {
    this.allowsUnconfirmedRecovery = allowsUnconfirmedRecovery;
    this.lease = lease;
    root =
        rootTokenHash.map(
            hash ->
                Credential.newBuilder()
                    .setName(ROOT_NAME)
                    .addRoles(AccessRole.ROLE_ADMIN)
                    .setTokenHash(hash)
                    .build());
    updateCredentials(List.of());
    isLoaded = false;
  }

  /**
   * Accepts the configured root token for node calls while {@code condition} holds and no
   * credentials are loaded. Otherwise the node's cluster may have revoked that token.
   */
  public void allowBootstrapWhile(BooleanSupplier condition) {
    isBootstrapAllowed = condition;
  }

  /** Reports whether this node's map has its id with the peer address that it advertises. */
  public void setInClusterMap(boolean isInClusterMap) {
    this.isInClusterMap = isInClusterMap;
  }

  /** Returns false while valid tokens are refused with {@code UNAVAILABLE}. */
  public boolean acceptsTokens() {
    return !isEnabled() || lease.isValid();
  }

  /** Returns whether {@link #authenticateWithSeed} still depends on the replies of seeds. */
  public boolean needsSeedAdminDigests() {
    return isEnabled() && (!isLoaded || !isInClusterMap);
  }

  public boolean isEnabled() {
    return root.isPresent();
  }

  /**
   * Returns the caller that sent the header {@code authorization}, without checking its roles.
   *
   * @param isNodeCall accepts the root token as {@link #allowBootstrapWhile} describes
   */
  public Principal authenticate(@Nullable String authorization, boolean isNodeCall) {
    if (!isLoaded
        && isEnabled()
        && authorization != null
        && !(isNodeCall && isBootstrapAllowed.getAsBoolean())) {
      if (isNodeCall && !getSeedAdminDigests().isEmpty()) {
        // A seed has answered, so a retry would not help.
        throw new RaftGraphException(Principal.UNAUTHENTICATED);
      }
      throw new RaftGraphException(
          ErrorCode.UNAVAILABLE,
          "this node has not yet loaded the credentials of its cluster; retry. An empty node learns the admin tokens from its cluster.seeds. To create a cluster, run 'raftgraph admin allow-init' on each machine, and then 'raftgraph admin init'");
    }
    if (root.isEmpty()) {
      return Principal.ANONYMOUS;
    }
    // Read first: a confirmation follows the update of the cache that it confirms.
    boolean isCacheComplete = !isLoaded || lease.isRecent();
    Optional<String> hash = findTokenHash(authorization);
    Principal principal = hash.map(principalsByHash::get).orElse(null);
    if (principal != null) {
      return principal;
    }
    if (isCacheComplete || hash.isEmpty() || revokedHashes.contains(hash.get())) {
      throw new RaftGraphException(Principal.UNAUTHENTICATED);
    }
    throw new RaftGraphException(
        ErrorCode.UNAVAILABLE,
        "this node does not know the access token, and cannot confirm that it has all tokens; retry on another node");
  }

  /**
   * Like {@link #authenticate} for a node call, but a node without credentials, or one that is not
   * {@linkplain #setInClusterMap in its map}, also accepts the admin tokens that a seed has
   * recently reported. Its peers refuse it, so it cannot confirm its own credentials.
   */
  public Principal authenticateWithSeed(@Nullable String authorization) {
    if (needsSeedAdminDigests()
        && findTokenHash(authorization)
            .filter(hash -> !revokedHashes.contains(hash))
            .map(AccessTokens::hashToken)
            .filter(getSeedAdminDigests()::contains)
            .isPresent()) {
      return new Principal("", List.of(AccessRole.ROLE_ADMIN), () -> false, false);
    }
    Principal principal = authenticate(authorization, true);
    ErrorDetail refusal = principal.findRefusal(AccessRole.ROLE_ANY);
    if (refusal != null) {
      throw new RaftGraphException(refusal);
    }
    return principal;
  }

  /**
   * Returns the hash of each valid admin token's hash, or none if the credentials are unconfirmed.
   */
  public List<String> listAdminDigests() {
    return !isLoaded
        ? List.of()
        : principalsByHash.entrySet().stream()
            .filter(entry -> entry.getValue().findRefusal(AccessRole.ROLE_ADMIN) == null)
            .map(entry -> AccessTokens.hashToken(entry.getKey()))
            .toList();
  }

  /** Stores a seed's {@link #listAdminDigests}, unless that is empty. */
  public void updateSeedAdminDigests(List<String> digests) {
    if (!digests.isEmpty()) {
      seedReply = new SeedReply(Set.copyOf(digests), lease.getNowNs());
    }
  }

  private Set<String> getSeedAdminDigests() {
    SeedReply reply = seedReply;
    return lease.isWithinTimeout(reply.timeNs) ? reply.adminDigests : Set.of();
  }

  private static Optional<String> findTokenHash(@Nullable String authorization) {
    return Optional.ofNullable(authorization)
        .filter(header -> header.regionMatches(true, 0, SCHEME, 0, SCHEME.length()))
        .map(header -> AccessTokens.hashToken(header.substring(SCHEME.length())));
  }

  CredentialLease getLease() {
    return lease;
  }

  /** Returns the stored credentials and the configured root credential. */
  List<Credential> getCredentials() {
    return credentials;
  }

  /**
   * Replaces the stored credentials. A stored one with the root token's hash overrides the root.
   */
  synchronized void updateCredentials(List<Credential> storedCredentials) {
    Map<String, Credential> credentialsByHash = new LinkedHashMap<>();
    Stream.concat(root.stream(), storedCredentials.stream())
        .forEach(credential -> credentialsByHash.put(credential.getTokenHash(), credential));
    Map<String, Principal> previous = new HashMap<>(principalsByHash);
    Map<String, Principal> current = new HashMap<>();
    credentialsByHash.forEach(
        (hash, credential) -> {
          if (!credential.getRevoked()) {
            Principal existing = previous.remove(hash);
            current.put(
                hash,
                existing != null
                    ? existing
                    : new Principal(
                        credential.getName(),
                        credential.getRolesList(),
                        () -> lease.isValid() || (!isLoaded && isBootstrapAllowed.getAsBoolean()),
                        allowsUnconfirmedRecovery));
          }
        });
    revokedHashes = Set.copyOf(Sets.difference(credentialsByHash.keySet(), current.keySet()));
    principalsByHash = current;
    credentials = List.copyOf(credentialsByHash.values());
    previous.values().forEach(Principal::revoke);
    isLoaded = true;
  }
}
