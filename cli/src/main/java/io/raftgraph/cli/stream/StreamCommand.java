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
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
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
      description = "Resume from this file if it exists, and keep it current.")
  @Nullable Path tokenFile;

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
    Map<Integer, String> tokens = tokenFile != null ? TokenFile.loadTokens(tokenFile) : Map.of();
    if (token != null) {
      shards = List.of(shards.isEmpty() ? ResumeToken.decode(token).shard() : shards.getFirst());
      tokens = Map.of(shards.getFirst(), token);
    }
    try (RaftGraphClient client = connection.connect()) {
      ConsumerBuilder builder = createBuilder(client).setTokens(tokens);
      if (tokenFile != null) {
        // Before anything is printed: a second run from latest would skip the changes of a shard
        // without a token.
        tokens = builder.resolveStartTokens();
        TokenFile.saveTokens(tokenFile, tokens);
      }
      if (output.getWriter() instanceof StandardOutput standardOutput) {
        standardOutput.endPartialLine();
      }
      LinePrinter printer = new LinePrinter(output.getWriter(), printsHeartbeats, tokens);
      try (ChangeConsumer consumer = builder.setTokens(tokens).start(printer)) {
        runConsumer(consumer, printer);
      }
    }
    return 0;
  }

  private void checkOptions() {
    long tokenSourceCount = Stream.of(token, tokenFile, group).filter(Objects::nonNull).count();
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
  }

  private ConsumerBuilder createBuilder(RaftGraphClient client) {
    ConsumerBuilder builder =
        ChangeConsumer.newBuilder(client)
            .setFollow(follow)
            .setOperations(operations)
            .setLabels(labels)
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
  private void runConsumer(ChangeConsumer consumer, LinePrinter printer)
      throws IOException, InterruptedException {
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
                }));
    try {
      boolean hasStopped;
      do {
        hasStopped = stopped.await(SAVE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        saveTokens(printer);
      } while (!hasStopped);
    } finally {
      saved.complete(true);
    }
    consumer.awaitCompletion();
  }

  private void saveTokens(LinePrinter printer) throws IOException {
    if (tokenFile != null) {
      Map<Integer, String> tokens = Map.copyOf(printer.getPrintedTokens());
      printer.flushOutput().join();
      TokenFile.saveTokens(tokenFile, tokens);
    }
  }
}
