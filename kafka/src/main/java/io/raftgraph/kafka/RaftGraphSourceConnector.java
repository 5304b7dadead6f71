package io.raftgraph.kafka;

import static java.util.Objects.requireNonNullElse;

import io.raftgraph.protocol.RaftGraphException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceConnector;
import org.jspecify.annotations.Nullable;

/** Copies the change streams of all shards to one topic. See docs/reference/kafka.md. */
public final class RaftGraphSourceConnector extends SourceConnector {
  static final String VERSION =
      requireNonNullElse(
          RaftGraphSourceConnector.class.getPackage().getImplementationVersion(), "unknown");

  private Map<String, String> properties = Map.of();

  @Override
  public String version() {
    return VERSION;
  }

  @Override
  public ConfigDef config() {
    return SourceConfig.DEFINITION;
  }

  /** Also connects, because a running task would retry a wrong address without a limit. */
  @Override
  public Config validate(Map<String, String> connectorProperties) {
    Config result = super.validate(connectorProperties);
    if (result.configValues().stream().allMatch(value -> value.errorMessages().isEmpty())) {
      try {
        new SourceConfig(connectorProperties).connectClient().close();
      } catch (RaftGraphException | ConfigException | IllegalArgumentException e) {
        result.configValues().stream()
            .filter(value -> value.name().equals(SourceConfig.ADDRESSES))
            .forEach(value -> value.addErrorMessage("cannot connect: " + e.getMessage()));
      }
    }
    return result;
  }

  @Override
  public void start(Map<String, String> connectorProperties) {
    properties = connectorProperties;
  }

  @Override
  public void stop() {}

  @Override
  public Class<? extends Task> taskClass() {
    return RaftGraphSourceTask.class;
  }

  @Override
  public List<Map<String, String>> taskConfigs(int maxTasks) {
    return IntStream.range(0, maxTasks)
        .mapToObj(
            index -> {
              Map<String, String> taskProperties = new HashMap<>(properties);
              taskProperties.put(RaftGraphSourceTask.TASK_INDEX, Integer.toString(index));
              taskProperties.put(RaftGraphSourceTask.TASK_COUNT, Integer.toString(maxTasks));
              return taskProperties;
            })
        .toList();
  }

  /** Each shard has one task, and each record's offset resumes directly after it. */
  @Override
  public ExactlyOnceSupport exactlyOnceSupport(Map<String, String> connectorProperties) {
    return ExactlyOnceSupport.SUPPORTED;
  }

  @Override
  public boolean alterOffsets(
      Map<String, String> connectorProperties,
      Map<@Nullable Map<String, ?>, @Nullable Map<String, ?>> offsets) {
    offsets.forEach(
        (partition, offset) -> {
          // A deletion is always allowed, also that of a malformed partition.
          if (offset != null) {
            ShardOffset.parseOffset(ShardOffset.parseShard(partition), offset);
          }
        });
    return true;
  }
}
