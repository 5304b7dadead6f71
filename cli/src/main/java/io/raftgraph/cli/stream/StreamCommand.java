package io.raftgraph.cli.stream;

import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.cli.common.StandardOutput;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ConsumerBuilder;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.Change;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code raftgraph stream}. */
@Command(name = "stream", description = "Print the changes of one or all shards as JSON Lines.")
public final class StreamCommand implements Callable<Integer> {
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);

  @Option(
      names = "--shard",
      paramLabel = "N",
      split = ",",
      description = "The shards to read. Default: all.")
  List<Integer> shards = new ArrayList<>();

  @Option(
      names = "--from",
      paramLabel = "POSITION",
      converter = StartConverter.class,
      description =
          "Where a shard without a token, or a new group, starts: " + StartConverter.CHOICES + ".")
  @Nullable StartPosition start;

  @Option(
      names = "--resume-token",
      paramLabel = "TOKEN",
      description = "Resume the shard of this token after it.")
  @Nullable String token;

  @Option(
      names = "--resume-file",
      paramLabel = "FILE",
      description =
          "Resume from this file if it exists, and keep it current. It belongs to one filter and one process at a time.")
  @Nullable Path resumePath;

  @Option(
      names = "--update-filter",
      description =
          "Continue from a --resume-token or --resume-file that has other --operations or --labels.")
  boolean updatesFilter;

  @Option(
      names = "--exec",
      paramLabel = "COMMAND",
      description =
          "Instead of printing, run this shell command for each batch of lines, which it reads from its standard input. Exit code 0 acknowledges the batch; any other ends the stream.")
  @Nullable String command;

  @Option(
      names = "--acknowledge-on-read",
      description =
          "Allow --resume-file or --group with a pipe or socket as the output. Lines that its reader takes and does not handle are skipped.")
  boolean acknowledgesOnRead;

  @Option(
      names = "--group",
      paramLabel = "NAME",
      description = "Join this consumer group, whose tokens the cluster stores.")
  @Nullable String group;

  @Option(
      names = "--follow",
      paramLabel = "true|false",
      arity = "0..1",
      fallbackValue = "true",
      defaultValue = "true",
      negatable = true,
      description = "Wait for new changes, or end after those that are saved. Default: true.")
  boolean follow = true;

  @Option(
      names = "--operations",
      paramLabel = "OPERATION",
      split = ",",
      description =
          "Print only these operations: PUT_ or DELETE_ with VERTEX, OUT_EDGE or IN_EDGE.")
  Change.Operation[] operations = {};

  @Option(
      names = "--labels",
      paramLabel = "LABEL",
      split = ",",
      description = "Print only vertices and edges with these labels.")
  String[] labels = {};

  @Option(names = "--heartbeats", description = "Also print heartbeat lines.")
  boolean printsHeartbeats;

  @Mixin ClientOptions connection = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkOptions();
    try (ResumeFile resumeFile =
            resumePath == null ? null : ResumeFile.open(resumePath, createFilter());
        LineOutput lines = openOutput()) {
      streamChanges(resumeFile, lines);
    }
    return 0;
  }

  private void streamChanges(@Nullable ResumeFile resumeFile, LineOutput lines)
      throws IOException, InterruptedException {
    Map<Integer, String> tokens =
        resumeFile != null ? resumeFile.loadTokens(updatesFilter) : Map.of();
    if (token != null) {
      shards = List.of(shards.isEmpty() ? ResumeToken.decode(token).shard() : shards.getFirst());
      tokens = Map.of(shards.getFirst(), token);
    }
    try (RaftGraphClient client = connection.connect()) {
      ConsumerBuilder builder = createBuilder(client).setTokens(tokens);
      if (resumeFile != null) {
        // Before anything is printed: a second run from latest would skip the changes of a shard
        // without a token.
        tokens = builder.resolveStartTokens();
        resumeFile.saveTokens(tokens);
      }
      LinePrinter printer =
          new LinePrinter(lines, printsHeartbeats, new TokenSaver(lines, resumeFile, tokens));
      try (ChangeConsumer consumer = builder.setTokens(tokens).start(printer)) {
        runConsumer(consumer, printer, lines, resumeFile);
      }
    }
  }

  private ResumeFile.Filter createFilter() {
    return new ResumeFile.Filter(
        Stream.of(operations).map(Enum::name).collect(Collectors.toCollection(TreeSet::new)),
        new TreeSet<>(List.of(labels)));
  }

  private LineOutput openOutput() throws IOException {
    if (command != null) {
      return new CommandOutput(command);
    }
    if (output.getWriter() instanceof StandardOutput standardOutput) {
      standardOutput.endPartialLine();
    }
    return LineOutput.wrapWriter(output.getWriter());
  }

  private void checkOptions() throws IOException {
    long tokenSourceCount = Stream.of(token, resumePath, group).filter(Objects::nonNull).count();
    if (tokenSourceCount > 1) {
      throw output.createUsageError(
          "only one of --resume-token, --resume-file and --group may be set");
    }
    if (tokenSourceCount == 0 && start == null) {
      throw output.createUsageError(
          "one of --from, --resume-token, --resume-file and --group is required");
    }
    if (token != null && (shards.size() > 1 || start != null)) {
      throw output.createUsageError(
          "--resume-token resumes one shard, and cannot be combined with --from");
    }
    if (group != null && (group.isEmpty() || !shards.isEmpty())) {
      throw output.createUsageError("--group needs a name, and cannot be combined with --shard");
    }
    if (updatesFilter && resumePath == null && token == null) {
      throw output.createUsageError("--update-filter requires --resume-file or --resume-token");
    }
    if (command != null && (command.isBlank() || acknowledgesOnRead)) {
      throw output.createUsageError(
          "--exec needs a command, and cannot be combined with --acknowledge-on-read");
    }
    if ((resumePath != null || group != null)
        && command == null
        && !acknowledgesOnRead
        && output.getWriter() instanceof StandardOutput standardOutput
        && standardOutput.hasReader()) {
      throw output.createUsageError(
          "standard output is a pipe or socket, so --resume-file or --group would skip the lines that its reader takes and does not handle; use --exec COMMAND, redirect to a file, or accept that with --acknowledge-on-read");
    }
  }

  private ConsumerBuilder createBuilder(RaftGraphClient client) {
    ConsumerBuilder builder =
        ChangeConsumer.newBuilder(client)
            .setFollow(follow)
            .setOperations(operations)
            .setLabels(labels)
            // A resume file names its filter itself, and may hold tokens from before an update.
            .setUpdateFilter(updatesFilter || resumePath != null)
            .setRowTokens(true);
    if (!shards.isEmpty()) {
      builder.setShards(shards);
    }
    if (start != null) {
      builder.setStart(start);
    }
    return group == null ? builder : builder.setGroup(group);
  }

  /** On SIGINT or SIGTERM, the JVM waits until the last tokens are acknowledged or saved. */
  private void runConsumer(
      ChangeConsumer consumer,
      LinePrinter printer,
      LineOutput lines,
      @Nullable ResumeFile resumeFile)
      throws InterruptedException {
    CountDownLatch stopped = new CountDownLatch(1);
    CompletableFuture<Boolean> saved = new CompletableFuture<>();
    consumer.getCompletion().whenComplete((_, _) -> stopped.countDown());
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  Thread.startVirtualThread(consumer::close);
                  saved
                      .completeOnTimeout(false, SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                      .join();
                  lines.close();
                }));
    try {
      boolean hasStopped;
      do {
        hasStopped = stopped.await(SAVE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        if (resumeFile != null) {
          printer.flushOutput().join();
        }
      } while (!hasStopped);
      if (command != null) {
        printer.flushOutput().join();
      }
    } finally {
      saved.complete(true);
    }
    consumer.awaitCompletion();
  }
}
