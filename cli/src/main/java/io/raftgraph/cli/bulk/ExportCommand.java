package io.raftgraph.cli.bulk;

import static java.util.Objects.requireNonNull;

import io.raftgraph.bulk.export.ExportFormat;
import io.raftgraph.bulk.export.ExportWriter;
import io.raftgraph.bulk.input.InputFile;
import io.raftgraph.bulk.policy.Policies;
import io.raftgraph.bulk.table.JsonLinesTable;
import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.CommandException;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.storage.file.PrivateFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import me.tongfei.progressbar.ProgressBar;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code raftgraph export}. */
@Command(
    name = "export",
    description =
        "Writes all vertices, edges, TTLs and the schema to a file that import reads, while the cluster runs.")
public final class ExportCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The JSON Lines file; gzipped if it ends in .gz.")
  Path file = Path.of("");

  @Option(names = "--overwrite", description = "Replaces FILE if it exists.")
  boolean overwrites;

  @Mixin ClientOptions connection = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Files.exists(file) && !(overwrites && Files.isRegularFile(file))) {
      throw new CommandException(file + " exists; --overwrite replaces a regular file");
    }
    Path target = PrivateFiles.resolveLinks(file);
    if (InputFile.isCompressed(file) != InputFile.isCompressed(target)) {
      throw new CommandException(
          "%s is a symbolic link to %s, but only one of the names ends in .gz, which selects gzip; export to the target, or rename the link"
              .formatted(file, target));
    }
    Path directory = requireNonNull(target.toAbsolutePath().getParent());
    if (!Files.isDirectory(directory)) {
      throw new CommandException("no such directory: " + directory);
    }
    ExportFormat.Counts counts;
    Path temporaryFile = Files.createTempFile(directory, file.getFileName() + ".", ".partial");
    temporaryFile.toFile().deleteOnExit();
    try (RaftGraphClient client = connection.connectForBulk();
        FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
      counts = exportRows(client, Channels.newOutputStream(channel));
      channel.force(false);
    }
    PrivateFiles.renameFile(temporaryFile, target);
    output
        .getWriter()
        .println(
            output.isJson()
                ? JsonLinesTable.MAPPER.writeValueAsString(counts)
                : "Exported "
                    + counts.vertexCount()
                    + " vertices and "
                    + counts.edgeCount()
                    + " edges to "
                    + file);
    return 0;
  }

  private ExportFormat.Counts exportRows(RaftGraphClient client, OutputStream target)
      throws IOException, InterruptedException {
    try (ProgressBar bar =
            ProgressBars.createBar(
                "Exporting", ProgressBars.UNKNOWN_ROW_COUNT, output.getErrorWriter());
        ExecutorService encoders =
            Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      ExportWriter writer =
          new ExportWriter(
              target, InputFile.isCompressed(file), Policies.readFromCluster(client), bar::stepBy);
      try (ChangeConsumer consumer =
          ChangeConsumer.newBuilder(client)
              .setStart(StartPosition.snapshot())
              .setResumable(false)
              .setFollow(false)
              .setRetryTimeout(connection.getTimeout())
              .setOperations(Change.Operation.PUT_VERTEX, Change.Operation.PUT_OUT_EDGE)
              .setHandlerExecutor(encoders)
              .start(writer)) {
        consumer.awaitCompletion();
      }
      return writer.writeTrailer();
    }
  }
}
