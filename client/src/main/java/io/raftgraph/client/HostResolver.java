package io.raftgraph.client;

import io.grpc.ChannelCredentials;
import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.Status;
import io.grpc.StatusOr;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the addresses for which gRPC's DNS resolver throws, such as {@code [::1]:7400} and
 * {@code db_1:7400}. An invalid address fails the calls of its channel with UNAVAILABLE.
 */
final class HostResolver extends NameResolver {
  private final String address;
  private final Args arguments;
  private @Nullable Listener2 listener;

  private HostResolver(String address, Args arguments) {
    this.address = address;
    this.arguments = arguments;
  }

  @SuppressWarnings("deprecation") // The alternative registers a resolver for the whole process.
  static NettyChannelBuilder createChannelBuilder(String address, ChannelCredentials credentials) {
    if (!address.startsWith("[") && isUriAuthority(address)) {
      return NettyChannelBuilder.forTarget("dns:///" + address, credentials);
    }
    return NettyChannelBuilder.forTarget("host:///node", credentials)
        .nameResolverFactory(
            new Factory() {
              @Override
              public NameResolver newNameResolver(URI target, Args arguments) {
                return new HostResolver(address, arguments);
              }

              @Override
              public String getDefaultScheme() {
                return "host";
              }
            });
  }

  /** TLS would take any other authority, with its port, for the host name. */
  @Override
  public String getServiceAuthority() {
    return isUriAuthority(address) ? address : getHost().replaceAll("[^\\w.-]", "_");
  }

  @Override
  public void start(Listener2 listener) {
    this.listener = listener;
    refresh();
  }

  @Override
  public void refresh() {
    Listener2 target = Objects.requireNonNull(listener);
    Objects.requireNonNull(arguments.getOffloadExecutor())
        .execute(
            () -> {
              ResolutionResult result =
                  ResolutionResult.newBuilder().setAddressesOrError(resolveHost()).build();
              arguments.getSynchronizationContext().execute(() -> target.onResult2(result));
            });
  }

  @Override
  public void shutdown() {}

  private StatusOr<List<EquivalentAddressGroup>> resolveHost() {
    try {
      int port = Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
      return StatusOr.fromValue(
          Arrays.stream(InetAddress.getAllByName(getHost()))
              .map(ip -> new EquivalentAddressGroup(new InetSocketAddress(ip, port)))
              .toList());
    } catch (UnknownHostException | IllegalArgumentException e) {
      return StatusOr.fromStatus(
          Status.UNAVAILABLE.withDescription("cannot resolve " + address).withCause(e));
    }
  }

  private String getHost() {
    return address.replaceFirst(":\\d*$", "");
  }

  private static boolean isUriAuthority(String address) {
    try {
      return new URI("//" + address).getHost() != null;
    } catch (URISyntaxException e) {
      return false;
    }
  }
}
