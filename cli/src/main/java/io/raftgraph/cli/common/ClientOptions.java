package io.raftgraph.cli.common;

import io.grpc.MethodDescriptor;
import io.raftgraph.client.ClientBuilder;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.server.config.HostPort;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options of every command that connects to a cluster. */
public final class ClientOptions {
  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      split = ",",
      defaultValue = "${env:RAFTGRAPH_ADDRESS:-127.0.0.1:7400}",
      description =
          "The gRPC addresses of any nodes. Default: $RAFTGRAPH_ADDRESS or 127.0.0.1:7400.")
  List<HostPort> addresses = new ArrayList<>();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Time for one request, including retries. Default: 10s.")
  Duration timeout = Duration.ofSeconds(10);

  @Mixin CredentialOptions credentials = new CredentialOptions();

  @Spec(Spec.Target.MIXEE)
  CommandSpec command = CommandSpec.create();

  public List<String> getAddresses() {
    return addresses.stream().map(HostPort::toString).toList();
  }

  public Duration getTimeout() {
    return timeout;
  }

  public ClientCredentials loadCredentials() {
    return credentials.loadCredentials();
  }

  public ClientBuilder createBuilder() {
    if (timeout.toMillis() < 1) {
      throw new ParameterException(command.commandLine(), "--timeout must be at least 1ms");
    }
    return credentials.loadCredentials().createClientBuilder(getAddresses()).setTimeout(timeout);
  }

  public RaftGraphClient connect() {
    return connect(createBuilder());
  }

  /** Returns a client whose reads and writes yield to those of applications. */
  public RaftGraphClient connectForBulk() {
    return connect(createBuilder().setBulk(true));
  }

  private static RaftGraphClient connect(ClientBuilder builder) {
    try {
      return builder.connect();
    } catch (RaftGraphException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      throw new RaftGraphException(
          e.getCode(),
          e.getDetail().getMessage()
              + ". Check that the cluster runs at --address; with TLS, also give --ca-certificate");
    }
  }

  /** Connects, calls one unary {@code method}, and disconnects. */
  public <Q, R> R callMethod(MethodDescriptor<Q, R> method, Q request) {
    try (RaftGraphClient client = connect()) {
      return client.call(method, request);
    }
  }
}
