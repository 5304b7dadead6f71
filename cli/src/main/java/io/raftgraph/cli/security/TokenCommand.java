package io.raftgraph.cli.security;

import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.protocol.v1.AccessRole;
import io.raftgraph.protocol.v1.CreateCredentialRequest;
import io.raftgraph.protocol.v1.CreateCredentialResponse;
import io.raftgraph.protocol.v1.Credential;
import io.raftgraph.protocol.v1.CredentialServiceGrpc;
import io.raftgraph.protocol.v1.ListCredentialsRequest;
import io.raftgraph.protocol.v1.ListCredentialsResponse;
import io.raftgraph.protocol.v1.RevokeCredentialRequest;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code raftgraph admin token}. */
@Command(name = "token", description = "Create, list and revoke access tokens.")
public final class TokenCommand {
  /** The roles as the command line names them. */
  enum RoleName {
    READ,
    WRITE,
    STREAM,
    ADMIN
  }

  @Command(name = "create", description = "Create a token and print it. It cannot be shown again.")
  void createToken(
      @Parameters(paramLabel = "NAME", description = "The name of the credential.") String name,
      @Option(
              names = "--roles",
              required = true,
              split = ",",
              paramLabel = "ROLE",
              description = "Any of read, write, stream and admin.")
          List<RoleName> roles,
      @Mixin ClientOptions connection,
      @Mixin OutputOptions output) {
    CreateCredentialRequest.Builder request = CreateCredentialRequest.newBuilder().setName(name);
    roles.forEach(role -> request.addRoles(AccessRole.valueOf("ROLE_" + role)));
    CreateCredentialResponse response =
        connection.callMethod(CredentialServiceGrpc.getCreateCredentialMethod(), request.build());
    output.printMessage(response, response::getToken);
  }

  @Command(name = "revoke", description = "Revoke a token, and end its open streams.")
  void revokeToken(
      @Parameters(paramLabel = "NAME", description = "The name of the credential.") String name,
      @Mixin ClientOptions connection,
      @Mixin OutputOptions output) {
    Credential revoked =
        connection.callMethod(
            CredentialServiceGrpc.getRevokeCredentialMethod(),
            RevokeCredentialRequest.newBuilder().setName(name).build());
    output.printMessage(revoked, () -> formatCredential(revoked));
  }

  @Command(name = "list", description = "List the credentials and their roles.")
  void listTokens(@Mixin ClientOptions connection, @Mixin OutputOptions output) {
    ListCredentialsResponse response =
        connection.callMethod(
            CredentialServiceGrpc.getListCredentialsMethod(),
            ListCredentialsRequest.getDefaultInstance());
    output.printMessage(
        response,
        () ->
            response.getCredentialsCount() == 0
                ? "There is no token."
                : response.getCredentialsList().stream()
                    .map(TokenCommand::formatCredential)
                    .collect(Collectors.joining("\n")));
  }

  private static String formatCredential(Credential credential) {
    return "%-24s %-8s %s"
        .formatted(
            credential.getName(),
            credential.getRevoked() ? "revoked" : "active",
            credential.getRolesList().stream()
                .map(role -> role.name().replace("ROLE_", "").toLowerCase(Locale.ROOT))
                .collect(Collectors.joining(",")));
  }
}
