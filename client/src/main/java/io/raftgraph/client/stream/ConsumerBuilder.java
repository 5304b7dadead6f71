package io.raftgraph.client.stream;

import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.SubscribeRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Configures a {@link ChangeConsumer}. */
public final class ConsumerBuilder {
  private final RaftGraphClient client;
  private final SubscribeRequest.Builder request = SubscribeRequest.newBuilder();
  private @Nullable Set<Integer> shards;
  private @Nullable StartPosition start;
  private Map<Integer, String> tokens = Map.of();
  private @Nullable ResetHandler resetHandler;
  private @Nullable Executor handlerExecutor;
  private @Nullable Duration retryTimeout;
  private boolean isResumable = true;

  ConsumerBuilder(RaftGraphClient client) {
    this.client = client;
  }

  /** Consumes only {@code shards}. The default is all shards. */
  public ConsumerBuilder setShards(Collection<Integer> shards) {
    this.shards = new TreeSet<>(shards);
    return this;
  }

  /**
   * Stops the consumer once every attempt to stream one shard has failed for {@code retryTimeout}.
   * By default it retries without a limit.
   */
  public ConsumerBuilder setRetryTimeout(Duration retryTimeout) {
    this.retryTimeout = retryTimeout;
    return this;
  }

  /** Sets where a shard without a token, or a new group, starts. There is no default. */
  public ConsumerBuilder setStart(StartPosition start) {
    this.start = start;
    return this;
  }

  /**
   * Resumes each shard in {@code tokensByShard} after its token. With a start at {@link
   * StartPosition#latest} or a time, either all shards need a token or none; see {@link
   * #resolveStartTokens}.
   */
  public ConsumerBuilder setTokens(Map<Integer, String> tokensByShard) {
    this.tokens = Map.copyOf(tokensByShard);
    return this;
  }

  /** Shares the shards with the other members of {@code group}, whose tokens the cluster stores. */
  public ConsumerBuilder setGroup(String group) {
    if (group.isEmpty()) {
      throw new IllegalArgumentException("group must not be empty");
    }
    request.setGroup(group);
    return this;
  }

  /** Receives only changes with one of {@code operations}. */
  public ConsumerBuilder setOperations(Change.Operation... operations) {
    request.clearOperations().addAllOperations(List.of(operations));
    return this;
  }

  /** Receives only changes of vertices and edges with one of {@code labels}. */
  public ConsumerBuilder setLabels(String... labels) {
    request.clearLabels().addAllLabels(List.of(labels));
    return this;
  }

  /** If {@code follow} is false, the consumer ends after the changes that are saved already. */
  public ConsumerBuilder setFollow(boolean follow) {
    request.setFollow(follow);
    return this;
  }

  /**
   * If {@code isResumable} is false, a consumer without a group releases its unfinished snapshots
   * when it stops. By default their tokens stay valid for {@code stream.snapshot.time.max}.
   */
  public ConsumerBuilder setResumable(boolean isResumable) {
    this.isResumable = isResumable;
    return this;
  }

  /**
   * Accepts tokens of a stream with other operations or labels, which otherwise get {@code
   * CONDITION_FAILED}. The new filter applies only to later changes.
   */
  public ConsumerBuilder setUpdateFilter(boolean updatesFilter) {
    request.setUpdateFilter(updatesFilter);
    return this;
  }

  /** Gives each {@code SnapshotRow} its own token. Otherwise only each batch has one. */
  public ConsumerBuilder setRowTokens(boolean hasRowTokens) {
    request.setRowTokens(hasRowTokens);
    return this;
  }

  /** Recovers from {@code TOKEN_EXPIRED} with a snapshot. Without this the consumer stops. */
  public ConsumerBuilder setResetHandler(ResetHandler resetHandler) {
    this.resetHandler = resetHandler;
    return this;
  }

  /**
   * Runs the handler on {@code executor} instead of the consumer's own thread. With several
   * threads, different shards are handled concurrently. {@code Runnable::run} uses the client's I/O
   * thread, which is fastest, but the handler must then never block.
   */
  public ConsumerBuilder setHandlerExecutor(Executor executor) {
    this.handlerExecutor = executor;
    return this;
  }

  /**
   * Returns the tokens of {@link #setTokens}; if there are none and the start is {@link
   * StartPosition#latest} or a time, the start position of each shard. An application that stores
   * tokens saves these in one transaction before it starts, so that a restart has all of them.
   *
   * @throws io.raftgraph.protocol.RaftGraphException if that fails or takes more than 30 s
   */
  public Map<Integer, String> resolveStartTokens() {
    ConsumerOptions options =
        new ConsumerOptions(request.build(), shards, start, tokens, event -> {}, null, null, true);
    options.checkTokens(() -> client.getTopology().getShardCount());
    return start != null && start.dependsOnStartTime() && !options.hasGroup()
        ? Map.copyOf(ChangeConsumer.addStartTokens(client, options).tokens())
        : tokens;
  }

  /**
   * Starts a consumer. With {@link StartPosition#latest}, this blocks until the position is fixed,
   * so that every later write is delivered.
   *
   * @throws io.raftgraph.protocol.RaftGraphException if that fails or takes more than 30 s
   */
  public ChangeConsumer start(ChangeHandler handler) {
    if (request.getGroup().isEmpty()) {
      if (start == null && tokens.isEmpty()) {
        throw new IllegalArgumentException("one of setStart, setTokens and setGroup is required");
      }
    } else if (shards != null || !tokens.isEmpty()) {
      throw new IllegalArgumentException("group cannot be combined with shards or tokens");
    }
    ConsumerOptions options =
        new ConsumerOptions(
            request.build(),
            shards,
            start,
            tokens,
            handler,
            resetHandler,
            retryTimeout,
            isResumable);
    return ChangeConsumer.start(client, options, handlerExecutor);
  }
}
