package io.raftgraph.cli.stream;

import static io.raftgraph.server.json.ControlCharacters.escapeControls;

import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.ConsumerGroupsGrpc;
import io.raftgraph.protocol.v1.DeleteGroupRequest;
import io.raftgraph.protocol.v1.DescribeGroupRequest;
import io.raftgraph.protocol.v1.DescribeGroupResponse;
import io.raftgraph.protocol.v1.ListGroupsRequest;
import io.raftgraph.protocol.v1.ListGroupsResponse;
import io.raftgraph.protocol.v1.ResetGroupRequest;
import io.raftgraph.protocol.v1.StreamFilter;
import io.raftgraph.protocol.v1.UpdateGroupRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code raftgraph group}. */
@Command(name = "group", description = "List, describe, reset, update and delete consumer groups.")
public final class GroupCommand {
  private static final String GROUP_ROW = "%-8s %s";
  private static final String SHARD_ROW = "%-6s %-28s %12s  %s";

  /** The options that replace the filter of a group. */
  static final class FilterOptions {
    @Option(
        names = "--operations",
        paramLabel = "OPERATION",
        split = ",",
        description =
            "The operations of the new filter: PUT_ or DELETE_ with VERTEX, OUT_EDGE or IN_EDGE.")
    List<Change.Operation> operations = new ArrayList<>();

    @Option(
        names = "--labels",
        paramLabel = "LABEL",
        split = ",",
        description = "The labels of the new filter.")
    List<String> labels = new ArrayList<>();

    @Option(names = "--unfiltered", description = "Remove the filter.")
    boolean isUnfiltered;

    /** Returns null if no option is set. */
    @Nullable StreamFilter createFilter(OutputOptions output) {
      boolean hasSelection = !operations.isEmpty() || !labels.isEmpty();
      if (hasSelection && isUnfiltered) {
        throw output.createUsageError(
            "--unfiltered cannot be combined with --operations or --labels");
      }
      return hasSelection || isUnfiltered
          ? StreamFilter.newBuilder().addAllOperations(operations).addAllLabels(labels).build()
          : null;
    }
  }

  @Command(name = "list", description = "List the groups and their numbers of members.")
  void listGroups(@Mixin ClientOptions connection, @Mixin OutputOptions output) {
    ListGroupsResponse response =
        connection.callMethod(
            ConsumerGroupsGrpc.getListGroupsMethod(), ListGroupsRequest.getDefaultInstance());
    StringJoiner text = new StringJoiner("\n").add(GROUP_ROW.formatted("MEMBERS", "GROUP"));
    response
        .getGroupsList()
        .forEach(
            group ->
                text.add(
                    GROUP_ROW.formatted(group.getMemberCount(), escapeControls(group.getGroup()))));
    output.printMessage(response, text::toString);
  }

  @Command(
      name = "describe",
      description =
          "Show each shard's owner, lag, and time until its token expires, and the filter.")
  void describeGroup(
      @Parameters(paramLabel = "GROUP") String group,
      @Mixin ClientOptions connection,
      @Mixin OutputOptions output) {
    DescribeGroupResponse response =
        connection.callMethod(
            ConsumerGroupsGrpc.getDescribeGroupMethod(),
            DescribeGroupRequest.newBuilder().setGroup(group).build());
    StringJoiner text =
        new StringJoiner("\n")
            .add(SHARD_ROW.formatted("SHARD", "OWNER", "LAG CHANGES", "TOKEN EXPIRES IN"));
    for (DescribeGroupResponse.Shard shard : response.getShardsList()) {
      text.add(
          SHARD_ROW.formatted(
              shard.getShard(),
              shard.getOwner().isEmpty() ? "-" : escapeControls(shard.getOwner()),
              shard.getToken().isEmpty() ? "-" : shard.getLagChanges(),
              formatExpiry(shard)));
    }
    StreamFilter filter = response.getFilter();
    if (filter.getOperationsCount() > 0) {
      text.add("Operations: " + filter.getOperationsList());
    }
    if (filter.getLabelsCount() > 0) {
      text.add(escapeControls("Labels: " + filter.getLabelsList()));
    }
    output.printMessage(response, text::toString);
  }

  @Command(
      name = "reset",
      description =
          "Move the tokens of a group that has no members. This skips or repeats changes.")
  void resetGroup(
      @Parameters(paramLabel = "GROUP") String group,
      @Option(
              names = "--from",
              paramLabel = "POSITION",
              required = true,
              converter = StartConverter.class,
              description = "The new position: " + StartConverter.CHOICES + ".")
          StartPosition start,
      @Option(
              names = "--shard",
              paramLabel = "N",
              split = ",",
              description = "The shards to reset. Default: all.")
          @Nullable List<Integer> shards,
      @Mixin FilterOptions filterOptions,
      @Mixin ClientOptions connection,
      @Mixin OutputOptions output) {
    ResetGroupRequest.Builder request =
        ResetGroupRequest.newBuilder()
            .setGroup(group)
            .addAllShards(shards == null ? List.of() : shards);
    start.applyTo(request);
    StreamFilter filter = filterOptions.createFilter(output);
    if (filter != null) {
      request.setFilter(filter);
    }
    output.printMessage(
        connection.callMethod(ConsumerGroupsGrpc.getResetGroupMethod(), request.build()),
        () -> "Reset group " + group + ".");
  }

  @Command(
      name = "update",
      description =
          "Replace the filter of a group that has no members, and keep its tokens. Changes that the former filter dropped are not delivered.")
  void updateGroup(
      @Parameters(paramLabel = "GROUP") String group,
      @Mixin FilterOptions filterOptions,
      @Mixin ClientOptions connection,
      @Mixin OutputOptions output) {
    StreamFilter filter = filterOptions.createFilter(output);
    if (filter == null) {
      throw output.createUsageError("one of --operations, --labels and --unfiltered is required");
    }
    UpdateGroupRequest request =
        UpdateGroupRequest.newBuilder().setGroup(group).setFilter(filter).build();
    output.printMessage(
        connection.callMethod(ConsumerGroupsGrpc.getUpdateGroupMethod(), request),
        () -> "Updated group " + group + ".");
  }

  @Command(name = "delete", description = "Delete a group that has no members, and its tokens.")
  void deleteGroup(
      @Parameters(paramLabel = "GROUP") String group,
      @Mixin ClientOptions connection,
      @Mixin OutputOptions output) {
    DeleteGroupRequest request = DeleteGroupRequest.newBuilder().setGroup(group).build();
    output.printMessage(
        connection.callMethod(ConsumerGroupsGrpc.getDeleteGroupMethod(), request),
        () -> "Deleted group " + group + ".");
  }

  private static String formatExpiry(DescribeGroupResponse.Shard shard) {
    if (shard.hasError()) {
      return "unknown: " + shard.getError().getCode();
    }
    if (shard.getToken().isEmpty()) {
      return "not started";
    }
    Duration time = Duration.ofMillis(shard.getExpiresInMs());
    return shard.getExpired()
        ? "EXPIRED"
        : "%dh %02dm %02ds".formatted(time.toHours(), time.toMinutesPart(), time.toSecondsPart());
  }
}
