package io.raftgraph.cli.admin;

import io.raftgraph.server.ClassPreloader;
import io.raftgraph.server.LibraryPreloader;
import io.raftgraph.server.NodeServer;
import io.raftgraph.server.config.ServerConfig;
import io.raftgraph.server.config.ServerSettings;
import io.raftgraph.server.loop.AsyncTeardown;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code raftgraph server}. */
@Command(
    name = "server",
    description =
        "Run one node in the foreground. SIGTERM hands over its leaderships and stops it.")
public final class ServerCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's YAML configuration.")
  Path configFile = Path.of("");

  @Option(
      names = "--insecure",
      description = "Allow listening beyond loopback without TLS and authentication.")
  boolean allowInsecure;

  @Override
  public Integer call() throws InterruptedException {
    ServerConfig config = ServerConfig.load(configFile, System.getenv(), allowInsecure);
    if (config.settings().get(ServerSettings.ASYNC_TEARDOWN)) {
      AsyncTeardown.startHelper();
    }
    LibraryPreloader.awaitThreads();
    NodeServer server = new NodeServer(config);
    server.start();
    ClassPreloader.startPreloading();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  server.drain();
                  // The JVM would report a requested stop as a failure, with exit code 143.
                  Runtime.getRuntime().halt(0);
                },
                "shutdown"));
    // Only a signal or a fatal failure ends the process.
    Thread.currentThread().join();
    return 0;
  }
}
