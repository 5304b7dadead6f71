package io.raftgraph.cli.bulk;

import io.raftgraph.bulk.analysis.ImportAnalysis;
import io.raftgraph.bulk.analysis.PolicyImport;
import io.raftgraph.bulk.conversion.ConversionPipeline;
import io.raftgraph.bulk.conversion.ConvertedRow;
import io.raftgraph.bulk.conversion.ImportSource;
import io.raftgraph.bulk.policy.Policies;
import io.raftgraph.bulk.stored.StoredGraph;
import io.raftgraph.bulk.write.BatchRecorder;
import io.raftgraph.bulk.write.ClusterDestination;
import io.raftgraph.bulk.write.ImportDestination;
import io.raftgraph.bulk.write.ImportTotals;
import io.raftgraph.bulk.write.ProgressFile;
import io.raftgraph.bulk.write.RejectsFile;
import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.server.json.ProtoJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Function;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code raftgraph import}. */
@Command(
    name = "import",
    description = "Loads CSV, JSON Lines, Neptune, Neo4j or export files, plain or gzipped.",
    footer = {
      "%nExamples:",
      "  raftgraph import --vertices accounts.csv --label account --key id",
      "  raftgraph import --edges transfers.csv --label transfer \\",
      "      --source account:from --target account:to --timestamp time",
      "  raftgraph import nodes.csv edges.csv"
    })
public final class ImportCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "Files with Neptune or Neo4j headers, or exports.")
  List<Path> files = new ArrayList<>();

  @Mixin MappingOptions mapping = new MappingOptions();

  @Option(names = "--dry-run", description = "Checks every row without connecting to a cluster.")
  boolean isDryRun;

  @Option(
      names = "--preview",
      paramLabel = "N",
      description = "With --dry-run: prints the first N mutations as JSON.")
  long previewCount;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "The maximum rows per second. Default: unlimited.")
  @Nullable Double rowsPerSecond;

  @Option(names = "--resume", description = "Continues an interrupted import after its saved rows.")
  boolean resumes;

  @Option(
      names = "--rejects",
      paramLabel = "FILE",
      description = "Receives rejected rows. Default: ./INPUT.rejects.jsonl.")
  @Nullable Path rejectsPath;

  @Option(
      names = "--progress-file",
      paramLabel = "FILE",
      description = "Holds the state for --resume. Default: ./INPUT.progress.json.")
  @Nullable Path progressPath;

  @Option(names = "--skip-policies", description = "Ignores the TTLs and the schema of an export.")
  boolean skipsPolicies;

  @Mixin ClientOptions connection = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkOptions();
    if (isDryRun) {
      ImportTotals totals = new ImportTotals();
      return importFiles(null, totals, 0, _ -> row -> previewRow(row, totals));
    }
    try (RaftGraphClient client = connection.connectForBulk()) {
      return importIntoCluster(client);
    }
  }

  private int importIntoCluster(RaftGraphClient client) throws IOException, InterruptedException {
    ProgressFile progress =
        new ProgressFile(
            getProgressPath(),
            getInputs(),
            mapping.toMapping(),
            client.getTopology().routing(),
            output.getErrorWriter());
    Optional<ProgressFile.SavedProgress> saved =
        resumes ? progress.loadProgress() : Optional.empty();
    saved.ifPresent(run -> mapping.batch = run.resolveBatch());
    ImportTotals totals =
        saved.map(ProgressFile.SavedProgress::totals).orElseGet(ImportTotals::new);
    try {
      return importFiles(
          client,
          totals,
          saved.map(ProgressFile.SavedProgress::rejectsBytes).orElse(0L),
          rejects -> new ClusterDestination(client, progress, totals, rejects, rowsPerSecond));
    } catch (RaftGraphException e) {
      output
          .getErrorWriter()
          .println(
              switch (e.getCode()) {
                case PERMISSION_DENIED ->
                    "An import needs the roles read and write, and stream for edge files whose endpoints have no labels.";
                case FENCED ->
                    "Another run of this import started later and has taken over. If there is none, a clock was wrong: touch the first file and repeat the command.";
                default ->
                    "The import is incomplete. Repeat the command with --resume to continue it.";
              });
      throw e;
    }
  }

  private int importFiles(
      @Nullable RaftGraphClient client,
      ImportTotals totals,
      long rejectsBytes,
      Function<RejectsFile, ImportDestination> destinationFactory)
      throws IOException, InterruptedException {
    PrintWriter errorOutput = output.getErrorWriter();
    StoredGraph graph = client == null ? null : new StoredGraph(client, connection.getTimeout());
    PolicyImport policies =
        new PolicyImport(
            client == null ? Policies.NONE : Policies.readFromCluster(client), skipsPolicies);
    try (ImportAnalysis analysis = new ImportAnalysis(mapping.toMapping(), graph, policies);
        RejectsFile rejects =
            new RejectsFile(getRejectsPath(), rejectsBytes, totals, errorOutput)) {
      List<ImportSource> sources =
          analysis.analyzeFiles(getInputs(), warning -> errorOutput.println("warning: " + warning));
      if (client != null && graph != null) {
        analysis
            .getFingerprintsByLabel()
            .forEach(
                new BatchRecorder(
                        client, graph.getEdgeSearch(), mapping.batch, analysis.usesSecret())
                    ::recordBatch);
        if (mapping.batch == null && !analysis.getFingerprintsByLabel().isEmpty()) {
          errorOutput.println(
              "note: each row without a key becomes its own edge with a derived key. For links that requests name without a key, use --empty-key.");
        }
        policies.applyPolicies(client, errorOutput);
      }
      ImportReport report = new ImportReport(output, sources);
      report.printTypes();
      importRows(
          sources, totals.getRowCount(), policies, destinationFactory.apply(rejects), rejects);
      rejects.syncContent();
      report.printTotals(totals, isDryRun, getRejectsPath());
    }
    return totals.rejectedCount > 0 ? 1 : 0;
  }

  private void importRows(
      List<ImportSource> sources,
      long skippedRowCount,
      PolicyImport policies,
      ImportDestination destination,
      RejectsFile rejects)
      throws IOException {
    long rowCount = sources.stream().mapToLong(ImportSource::getRowCount).sum() - skippedRowCount;
    try (ProgressBar bar = ProgressBars.createBar("Importing", rowCount, output.getErrorWriter())) {
      for (ImportSource source : sources) {
        if (skippedRowCount < source.getRowCount()) {
          ConversionPipeline.convertRows(
              source,
              skippedRowCount,
              policies.createExpiryCheck(source)::checkTimestamp,
              rows -> {
                for (ConvertedRow row : rows) {
                  switch (row) {
                    case ConvertedRow.Accepted accepted -> destination.addRow(accepted);
                    case ConvertedRow.Rejected rejected -> rejects.addRow(rejected);
                  }
                }
                bar.stepBy(rows.size());
              });
          destination.finishFile();
        }
        skippedRowCount = Math.max(0, skippedRowCount - source.getRowCount());
      }
      destination.finishImport();
    }
  }

  private void previewRow(ConvertedRow.Accepted row, ImportTotals totals) {
    if (totals.validatedCount++ < previewCount) {
      output.getWriter().println(ProtoJson.toText(row.decodeMutation()));
    }
  }

  private void checkOptions() throws IOException {
    String problem = mapping.findUsageError(!files.isEmpty());
    if (problem != null) {
      throw output.createUsageError(problem);
    } else if (rowsPerSecond != null && !(rowsPerSecond > 0)) {
      throw output.createUsageError("--rate must be positive, but is " + rowsPerSecond);
    } else if (isDryRun ? resumes : previewCount != 0) {
      throw output.createUsageError("--preview needs --dry-run, and --resume excludes it");
    }
    Set<Path> realPaths = new HashSet<>();
    for (Path input : getInputs()) {
      if (Files.isRegularFile(input) && !realPaths.add(input.toRealPath())) {
        throw output.createUsageError("the file " + input + " is given twice");
      }
    }
    for (Path written : List.of(getRejectsPath(), getProgressPath())) {
      for (Path input : getInputs()) {
        if (Files.exists(written) && Files.isSameFile(written, input)) {
          throw output.createUsageError(
              "--rejects and --progress-file must not name the input " + input);
        }
      }
    }
    if (Files.exists(getProgressPath()) && !Files.isRegularFile(getProgressPath())) {
      throw output.createUsageError("--progress-file must name a regular file");
    }
  }

  private List<Path> getInputs() {
    return files.isEmpty() ? mapping.toMapping().getMappedFiles() : files;
  }

  private Path getRejectsPath() {
    return rejectsPath != null
        ? rejectsPath
        : Path.of(getInputs().getFirst().getFileName() + ".rejects.jsonl");
  }

  private Path getProgressPath() {
    return progressPath != null
        ? progressPath
        : Path.of(getInputs().getFirst().getFileName() + ".progress.json");
  }
}
