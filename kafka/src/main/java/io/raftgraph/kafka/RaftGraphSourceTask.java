package io.raftgraph.kafka;

import static java.util.Objects.requireNonNull;

import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.jspecify.annotations.Nullable;

/**
 * Copies every shard whose number, modulo the task count, is this task's index. Connect calls
 * {@link #start}, {@link #poll} and {@link #stop} on one thread.
 */
public final class RaftGraphSourceTask extends SourceTask {
  static final String TASK_INDEX = "raftgraph.task.index";
  static final String TASK_COUNT = "raftgraph.task.count";

  private static final long RECONNECT_DELAY_MS = 1000;

  private Map<String, String> properties = Map.of();
  private @Nullable RaftGraphClient client;
  private @Nullable ShardStreams streams;

  @Override
  public String version() {
    return RaftGraphSourceConnector.VERSION;
  }

  /** The first poll connects, because Connect does not restart a task whose start has failed. */
  @Override
  public void start(Map<String, String> taskProperties) {
    properties = taskProperties;
  }

  @Override
  public @Nullable List<SourceRecord> poll() throws InterruptedException {
    if (streams == null) {
      streams = openStreams();
    }
    List<SourceRecord> records = streams.pollRecords();
    return records.isEmpty() ? null : records;
  }

  @Override
  public void stop() {
    if (streams != null) {
      streams.close();
    }
    if (client != null) {
      client.close();
    }
  }

  private ShardStreams openStreams() throws InterruptedException {
    SourceConfig config = new SourceConfig(properties);
    if (client == null) {
      client = connectClient(config);
    }
    int taskIndex = Integer.parseInt(requireNonNull(properties.get(TASK_INDEX)));
    int taskCount = Integer.parseInt(requireNonNull(properties.get(TASK_COUNT)));
    List<Integer> shards =
        IntStream.range(0, client.getTopology().getShardCount())
            .filter(shard -> shard % taskCount == taskIndex)
            .boxed()
            .toList();
    return new ShardStreams(client, config, context.offsetStorageReader(), shards);
  }

  private static RaftGraphClient connectClient(SourceConfig config) throws InterruptedException {
    try {
      return config.connectClient();
    } catch (RaftGraphException e) {
      if (!List.of(ErrorCode.UNAVAILABLE, ErrorCode.NO_QUORUM, ErrorCode.OVERLOADED)
          .contains(e.getCode())) {
        throw e;
      }
      Thread.sleep(RECONNECT_DELAY_MS);
      throw new RetriableException("cannot connect to raftgraph: " + e.getMessage(), e);
    }
  }
}
