package io.raftgraph.cli.bulk;

import io.raftgraph.bulk.backup.BackupDirectory;
import io.raftgraph.bulk.backup.Manifest;
import io.raftgraph.bulk.backup.Restore;
import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.client.RaftGraphClient;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code raftgraph restore}. */
@Command(
    name = "restore",
    description = "Load a backup into a new, running cluster.",
    footer = {"", "Example:", "  raftgraph restore --dir /backups/monday --address new-1:7400"})
public final class RestoreCommand implements Callable<Integer> {

  @Option(names = "--dir", paramLabel = "DIR", required = true, description = "The backup.")
  Path path = Path.of("");

  @Option(names = "--resume", description = "Complete an interrupted restore of the same backup.")
  boolean isResume;

  @Mixin ClientOptions connection = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws Exception {
    BackupDirectory directory = new BackupDirectory(path);
    Manifest manifest = directory.verifyFiles();
    try (RaftGraphClient client = connection.connectForBulk()) {
      new Restore(isResume, output.getErrorWriter()).restoreBackup(client, directory, manifest);
    }
    BackupCommand.printSummary("Restored", manifest, output);
    return 0;
  }
}
