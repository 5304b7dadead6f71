package io.raftgraph.client;

import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.MethodDescriptor;
import io.grpc.netty.shaded.io.grpc.netty.NettySslContextChannelCredentials;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The options of a {@link RaftGraphClient}. One builder can connect any number of clients. */
public final class ClientBuilder {
  final List<String> addresses;
  ChannelCredentials credentials = InsecureChannelCredentials.create();
  @Nullable FallbackSslContext sslContext;
  @Nullable String token;
  @Nullable String rack;
  boolean isBulk;
  boolean usesWriteGateways;
  @Nullable ClientThreads threads;
  Executor callbackExecutor = ForkJoinPool.commonPool();
  Duration timeout = Duration.ofSeconds(10);
  long maxInFlightBytes = 64L << 20;
  boolean acceptsCompactResults = true;

  ClientBuilder(List<String> addresses) {
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("addresses must contain at least one HOST:PORT");
    }
    for (String address : addresses) {
      if (!address.matches("[^\\s/]+:\\d{1,5}")) {
        throw new IllegalArgumentException("address must be HOST:PORT, but is '" + address + "'");
      }
    }
    this.addresses = List.copyOf(addresses);
  }

  /** Enables TLS, and trusts the certificate authorities in the PEM file {@code caFile}. */
  public ClientBuilder setTrustedCertificates(Path caFile) throws IOException {
    sslContext = new FallbackSslContext(caFile);
    return setCredentials(NettySslContextChannelCredentials.create(sslContext));
  }

  /** Sets any transport security that gRPC supports. The default is plaintext. */
  public ClientBuilder setCredentials(ChannelCredentials credentials) {
    this.credentials = credentials;
    return this;
  }

  /**
   * Sets the bearer token that is sent with every call. Surrounding white space is ignored.
   *
   * @throws IllegalArgumentException unless the rest is printable ASCII; gRPC would log it
   */
  public ClientBuilder setToken(String token) {
    if (!token.strip().matches("[!-~]*")) {
      throw new IllegalArgumentException("token must be printable ASCII without white space");
    }
    this.token = token.strip();
    return this;
  }

  /** Sends reads to the nodes whose {@code node.rack} is {@code rack}, unless they are slow. */
  public ClientBuilder setRack(String rack) {
    this.rack = rack;
    return this;
  }

  /**
   * Sets whether index nodes send results in a compact encoding, which the client decodes. It more
   * than halves their bytes; see journal/compact-checks.md. Default: true.
   */
  public ClientBuilder setCompactResults(boolean acceptsCompactResults) {
    this.acceptsCompactResults = acceptsCompactResults;
    return this;
  }

  /**
   * Makes all reads and writes yield to those of other clients, as an import or a scan should. They
   * then wait for spare capacity, for up to 2 s per attempt. Default: false.
   */
  public ClientBuilder setBulk(boolean isBulk) {
    this.isBulk = isBulk;
    return this;
  }

  /**
   * Sends consecutive small writes through one node, which forwards them, instead of to their
   * leaders. A client with 500 or more writes a second then needs fewer packets and less CPU. It is
   * off by default, because each write takes another hop and the nodes save no CPU on a fast
   * network. Turn it on if packets limit the clients or the network. See journal/compact-checks.md.
   */
  public ClientBuilder setWriteGateways(boolean usesWriteGateways) {
    this.usesWriteGateways = usesWriteGateways;
    return this;
  }

  /** Shares {@code threads}, which the caller closes. By default a client starts its own thread. */
  public ClientBuilder setThreads(ClientThreads threads) {
    this.threads = threads;
    return this;
  }

  /**
   * Sets the executor that parses responses and completes futures. A task that it rejects runs on
   * the client's I/O thread. Default: the common pool.
   */
  public ClientBuilder setCallbackExecutor(Executor callbackExecutor) {
    this.callbackExecutor = callbackExecutor;
    return this;
  }

  /** Sets the time for all attempts of a request without {@code timeout_ms}. Default: 10 s. */
  public ClientBuilder setTimeout(Duration timeout) {
    if (timeout.toMillis() < 1) {
      throw new IllegalArgumentException("timeout must be at least 1 ms, but is " + timeout);
    }
    this.timeout = timeout;
    return this;
  }

  /**
   * Bounds the memory of unanswered requests and of the results that wait for the callback
   * executor, each counted as its size plus 256 bytes. Further requests fail at once with {@code
   * OVERLOADED}, as does a read whose response arrives while the results alone exceed the bound.
   * Default: 64 MiB.
   */
  public ClientBuilder setMaxInFlightBytes(long maxInFlightBytes) {
    this.maxInFlightBytes = maxInFlightBytes;
    return this;
  }

  /**
   * Makes one attempt of a unary call to the node at {@code address}, on a connection of its own.
   * Unlike {@link #connect}, this reaches a node that is not yet in a cluster.
   *
   * @throws RaftGraphException the error of the node, or {@code UNAVAILABLE} if it does not answer
   */
  public <Q, R> R callNode(String address, MethodDescriptor<Q, R> method, Q request) {
    try (NodeClient client = createNodeClient()) {
      return client.callNode(address, method, request);
    }
  }

  /** Returns a client for many calls like {@link #callNode}, which keeps its connections. */
  public NodeClient createNodeClient() {
    return new NodeClient(this);
  }

  ChannelPool createChannelPool(ClientThreads callThreads) {
    return new ChannelPool(
        callThreads.getNextLoop(), credentials, sslContext, token, false, false, isBulk);
  }

  /**
   * Fetches the routing table and returns a client.
   *
   * @throws RaftGraphException if no address answers, or the token is refused
   */
  public RaftGraphClient connect() {
    return runWithTlsFallback(this::createClient);
  }

  /** Repeats {@code attempt} if it fails while {@link #sslContext} switches to the JDK's TLS. */
  <T> T runWithTlsFallback(Supplier<T> attempt) {
    if (sslContext != null && !sslContext.usesJdk()) {
      try {
        return attempt.get();
      } catch (RaftGraphException failure) {
        if (failure.getCode() != ErrorCode.UNAVAILABLE || !sslContext.usesJdk()) {
          throw failure;
        }
      }
    }
    return attempt.get();
  }

  private RaftGraphClient createClient() {
    RaftGraphClient client = new RaftGraphClient(this);
    try {
      client.awaitResult(client::refreshTopology);
      return client;
    } catch (RuntimeException failure) {
      client.close();
      throw failure;
    }
  }
}
