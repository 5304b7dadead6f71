package io.raftgraph.bench.fault;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.netty.bootstrap.ChannelInitializerExtension;
import io.netty.channel.Channel;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Puts a {@link SlowSocketHandler} on every connection of a node. Netty loads this class only in a
 * JVM with {@link #createJvmOptions}. Unlike a proxy, it costs a healthy node no system call and no
 * copy.
 */
public final class NetworkFaultExtension extends ChannelInitializerExtension {
  private static final String DIRECTORY_PROPERTY = "raftgraph.bench.fault_directory";
  private static final Supplier<NetworkConditions> CONDITIONS =
      Suppliers.memoize(
              () -> NetworkConditions.startPolling(Path.of(System.getProperty(DIRECTORY_PROPERTY))))
          ::get;

  public static List<String> createJvmOptions(Path clusterDirectory) {
    return List.of(
        "-D" + EXTENSIONS_SYSTEM_PROPERTY + "=serviceload",
        "-D" + DIRECTORY_PROPERTY + "=" + clusterDirectory.toAbsolutePath());
  }

  /**
   * Returns the class path entries that another installation's nodes need to load this extension.
   */
  public static List<String> getClassPath() {
    return Stream.of(
            NetworkFaultExtension.class.getName().replace('.', '/') + ".class",
            "META-INF/services/" + ChannelInitializerExtension.class.getName())
        .map(NetworkFaultExtension::findClassPathEntry)
        .distinct()
        .toList();
  }

  @Override
  public void postInitializeClientChannel(Channel channel) {
    channel.pipeline().addFirst(new SlowSocketHandler(CONDITIONS.get()));
  }

  @Override
  public void postInitializeServerChildChannel(Channel channel) {
    postInitializeClientChannel(channel);
  }

  private static String findClassPathEntry(String resource) {
    String url = requireNonNull(NetworkFaultExtension.class.getResource("/" + resource)).toString();
    return Path.of(
            URI.create(
                url.substring(0, url.length() - resource.length()).replaceAll("^jar:|!/$", "")))
        .toString();
  }
}
