package io.raftgraph.cli.admin;

import io.raftgraph.cli.common.CommandException;
import io.raftgraph.engine.metadata.MetadataImage;
import io.raftgraph.server.config.ServerConfig;
import io.raftgraph.server.security.InitPermit;
import io.raftgraph.storage.file.LocalFileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code raftgraph admin allow-init}. */
@Command(
    name = "allow-init",
    description =
        "Let this machine's empty node accept the root token for 'admin init'. Run it as the node's user.")
final class AllowInitCommand implements Runnable {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's YAML configuration.")
  Path configFile = Path.of("");

  @Spec CommandSpec command = CommandSpec.create();

  @Override
  public void run() {
    ServerConfig config = ServerConfig.load(configFile, System.getenv(), true);
    Path dataDirectory = config.getDataDirectory();
    if (Files.isDirectory(dataDirectory)
        && MetadataImage.load(new LocalFileSystem(dataDirectory), config.getNodeId()).isPresent()) {
      throw new CommandException(
          "node %d is already in a cluster; a cluster is created only once"
              .formatted(config.getNodeId()));
    }
    new InitPermit(dataDirectory).grant();
    command
        .commandLine()
        .getOut()
        .printf("Node %d accepts the root token until it is in a cluster.%n", config.getNodeId());
  }
}
