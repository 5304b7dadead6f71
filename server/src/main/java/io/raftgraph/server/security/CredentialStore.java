package io.raftgraph.server.security;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.raftgraph.engine.Engine;
import io.raftgraph.engine.metadata.MetadataStore;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.AccessRole;
import io.raftgraph.protocol.v1.CreateCredentialRequest;
import io.raftgraph.protocol.v1.CreateCredentialResponse;
import io.raftgraph.protocol.v1.Credential;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ListCredentialsRequest;
import io.raftgraph.protocol.v1.ListCredentialsResponse;
import io.raftgraph.protocol.v1.RevokeCredentialRequest;
import java.io.UncheckedIOException;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps credentials in the metadata group, and serves {@code CredentialService} on one loop. */
public final class CredentialStore {
  private static final long REVOCATION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);
  private static final long REVOCATION_CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** By then, a node that lacks a new token no longer calls it invalid. */
  private static final long CREATION_TIMEOUT_NS = CredentialLease.MAX_RECENT_AGE_NS;

  private static final long CREATION_CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int MAX_CREDENTIAL_COUNT = 10_000;
  private static final List<AccessRole> GRANTABLE_ROLES =
      List.of(
          AccessRole.ROLE_READ,
          AccessRole.ROLE_WRITE,
          AccessRole.ROLE_STREAM,
          AccessRole.ROLE_ADMIN);
  private static final Logger LOG = LoggerFactory.getLogger(CredentialStore.class);

  private final EngineLoop loop;
  private final CredentialConfirmation confirmation;
  private final MetadataStore metadata;
  private final Authenticator authenticator;
  private final Supplier<String> tokenGenerator;

  private CredentialStore(
      EngineLoop loop,
      MetadataStore metadata,
      Authenticator authenticator,
      CredentialConfirmation confirmation,
      Supplier<String> tokenGenerator) {
    this.loop = loop;
    this.confirmation = confirmation;
    this.metadata = metadata;
    this.authenticator = authenticator;
    this.tokenGenerator = tokenGenerator;
  }

  /**
   * Registers the endpoints, and keeps {@code authenticator} current. Called before the loops run.
   *
   * @param isFounder whether this process has created the cluster, so that its empty cache has lost
   *     nothing
   */
  public static void install(
      Engine engine,
      Authenticator authenticator,
      boolean isFounder,
      Supplier<String> tokenGenerator) {
    Node node = engine.getNode();
    MetadataStore controlCache = engine.getMetadataStore(node.getControlLoop());
    CredentialWitness witness =
        new CredentialWitness(
            node.getPlatform().getWitnessFileSystem(),
            engine.getWal()::getWitnessGeneration,
            CredentialConfirmation.computeCacheDigest(controlCache));
    if (isFounder) {
      witness.recordConfirmation();
    }
    CredentialConfirmation confirmation =
        new CredentialConfirmation(node.getControlLoop(), controlCache, authenticator, witness);
    for (EngineLoop loop : node.getLoops()) {
      CredentialStore store =
          new CredentialStore(
              loop, engine.getMetadataStore(loop), authenticator, confirmation, tokenGenerator);
      store.metadata.setCredentialWitnesses(confirmation::isWitness);
      store.metadata.setNodeSetChangeCondition(
          version -> confirmation.allowsNodeSetChange(store.metadata, version));
      loop.getEndpoints().register(CreateCredentialRequest.class, store::createCredential);
      loop.getEndpoints().register(RevokeCredentialRequest.class, store::revokeCredential);
      loop.getEndpoints()
          .register(
              ListCredentialsRequest.class,
              (_, context) ->
                  context.respond(
                      ListCredentialsResponse.newBuilder()
                          .addAllCredentials(authenticator.getCredentials())
                          .build()));
      if (loop.equals(node.getControlLoop())) {
        store.metadata.setConfiguredValues(
            authenticator.getCredentials().stream()
                .collect(Collectors.toMap(CredentialStore::getKey, Credential::toByteArray)));
        store.metadata.addListener(store::loadCredentials);
        store.loadCredentials();
      }
    }
  }

  private void loadCredentials() {
    if (metadata.isLoaded()) {
      authenticator.updateCredentials(
          metadata.list(SystemKeys.CREDENTIAL_PREFIX).values().stream()
              .map(CredentialStore::decodeCredential)
              .toList());
      confirmation.updateDigest();
    }
  }

  private void createCredential(CreateCredentialRequest request, RequestContext context) {
    String name = request.getName();
    if (!name.matches("[\\w.@-]{1,64}") || name.equals(Authenticator.ROOT_NAME)) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          "name must be 1 to 64 letters, digits, '.', '_', '@' or '-', and not 'root'");
    }
    if (request.getRolesCount() == 0 || !GRANTABLE_ROLES.containsAll(request.getRolesList())) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT, "roles must be one or more of " + GRANTABLE_ROLES);
    }
    SystemValue existing = metadata.get(SystemKeys.CREDENTIAL_PREFIX + name);
    if (existing != null && !decodeCredential(existing).getRevoked()) {
      throw new RaftGraphException(
          ErrorCode.CONDITION_FAILED, "credential '" + name + "' exists; revoke it first");
    }
    if (existing == null && authenticator.getCredentials().size() >= MAX_CREDENTIAL_COUNT) {
      throw new RaftGraphException(
          ErrorCode.LIMIT_EXCEEDED,
          "there are " + MAX_CREDENTIAL_COUNT + " credentials; reuse the name of a revoked one");
    }
    String token = tokenGenerator.get();
    Credential credential =
        Credential.newBuilder()
            .setName(name)
            .addAllRoles(EnumSet.copyOf(request.getRolesList()))
            .setTokenHash(AccessTokens.hashToken(token))
            .build();
    saveCredential(
        credential, context, CreateCredentialResponse.newBuilder().setToken(token).build());
  }

  private void revokeCredential(RevokeCredentialRequest request, RequestContext context) {
    List<Credential> credentials = authenticator.getCredentials();
    Credential target =
        credentials.stream()
            .filter(credential -> credential.getName().equals(request.getName()))
            .findFirst()
            .orElseThrow(
                () ->
                    new RaftGraphException(
                        ErrorCode.INVALID_ARGUMENT,
                        "no credential has this name; see 'raftgraph admin token list'"));
    List<Credential> administrators =
        credentials.stream()
            .filter(
                credential ->
                    !credential.getRevoked()
                        && credential.getRolesList().contains(AccessRole.ROLE_ADMIN))
            .toList();
    if (administrators.equals(List.of(target))) {
      throw new RaftGraphException(
          ErrorCode.CONDITION_FAILED,
          "this is the only credential with ROLE_ADMIN; create another one first");
    }
    Credential revoked = target.toBuilder().setRevoked(true).build();
    saveCredential(revoked, context, revoked);
  }

  private void saveCredential(Credential credential, RequestContext context, MessageLite response) {
    String key = getKey(credential);
    SystemValue existing = metadata.get(key);
    metadata.compareAndSet(
        key,
        existing == null ? 0 : existing.version(),
        credential.toByteArray(),
        () -> {
          LOG.info(
              "credential '{}' with {} was {} by '{}'",
              credential.getName(),
              credential.getRolesList(),
              credential.getRevoked() ? "revoked" : "created",
              context.getPrincipal());
          if (credential.getRevoked()) {
            awaitRevocation(credential, context, loop.getNowNs() + REVOCATION_TIMEOUT_NS);
          } else {
            awaitCreation(
                credential, () -> context.respond(response), loop.getNowNs() + CREATION_TIMEOUT_NS);
          }
        },
        context::fail);
  }

  /**
   * Runs {@code respond} once all nodes accept {@code created}, or at {@code deadlineNs}: an error
   * would lose the only copy of its token.
   */
  private void awaitCreation(Credential created, Runnable respond, long deadlineNs) {
    Runnable retry =
        () ->
            loop.schedule(
                CREATION_CHECK_INTERVAL_NS, () -> awaitCreation(created, respond, deadlineNs));
    SystemValue cached = metadata.get(SystemKeys.CREDENTIAL_PREFIX + created.getName());
    if (!authenticator.isEnabled() || loop.getNowNs() - deadlineNs >= 0) {
      respond.run();
    } else if (cached == null || !decodeCredential(cached).equals(created)) {
      retry.run();
    } else {
      CredentialConfirmation.compareCaches(loop, metadata, deadlineNs)
          .thenAccept(allMatch -> (allMatch ? respond : retry).run());
    }
  }

  /** See {@link CredentialConfirmation}. */
  private void awaitRevocation(Credential revoked, RequestContext context, long deadlineNs) {
    if (confirmation.hasReachedMajority(revoked)) {
      context.respond(revoked);
    } else if (loop.getNowNs() - deadlineNs < 0) {
      loop.schedule(
          REVOCATION_CHECK_INTERVAL_NS, () -> awaitRevocation(revoked, context, deadlineNs));
    } else {
      context.fail(
          Errors.createDetail(
              ErrorCode.OUTCOME_UNKNOWN,
              "the revocation is saved, but has not reached a majority of the nodes, which may still accept the token; repeat the call"));
    }
  }

  private static Credential decodeCredential(SystemValue stored) {
    try {
      return Credential.parseFrom(stored.bytes());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Each root token has its own key, so that it stays revoked when a later one is revoked too. */
  private static String getKey(Credential credential) {
    return SystemKeys.CREDENTIAL_PREFIX
        + credential.getName()
        + (credential.getName().equals(Authenticator.ROOT_NAME)
            ? "/" + credential.getTokenHash()
            : "");
  }
}
