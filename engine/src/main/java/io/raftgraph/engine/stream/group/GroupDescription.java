package io.raftgraph.engine.stream.group;

import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.retention.RetentionPolicies;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.stream.ChangeFilter;
import io.raftgraph.engine.stream.CompletionCounter;
import io.raftgraph.engine.stream.StreamSettings;
import io.raftgraph.engine.stream.fetch.FetchOptions;
import io.raftgraph.engine.stream.fetch.FetchReply;
import io.raftgraph.engine.stream.fetch.FetchRequest;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.DescribeGroupResponse;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects one {@link DescribeGroupResponse} from the leaders of all shards. */
final class GroupDescription {
  /** Makes a fetch return at most one change. */
  private static final FetchOptions PROBE_OPTIONS =
      new FetchOptions(ChangeFilter.ALL, Long.MAX_VALUE, 1, "", 0, false, true);

  private final EngineLoop loop;
  private final ClusterClock clock;
  private final String group;
  private final long retentionMs;
  private final DescribeGroupResponse.Builder response = DescribeGroupResponse.newBuilder();
  private final CompletionCounter counter;

  private GroupDescription(
      EngineLoop loop,
      ClusterClock clock,
      RetentionPolicies policies,
      String group,
      Consumer<DescribeGroupResponse> onDone,
      Consumer<ErrorDetail> onFailure) {
    this.loop = loop;
    this.clock = clock;
    this.group = group;
    this.retentionMs = policies.getPolicy().getTimeMs();
    this.counter =
        new CompletionCounter(
            loop.getTopology().getShardCount(), () -> onDone.accept(response.build()), onFailure);
  }

  static void describeGroup(
      EngineLoop loop,
      ClusterClock clock,
      RetentionPolicies policies,
      String group,
      Consumer<DescribeGroupResponse> onDone,
      Consumer<ErrorDetail> onFailure) {
    GroupEndpoints.callCoordinator(
        loop,
        MessageType.GET_GROUP,
        group,
        new GroupDescription(loop, clock, policies, group, onDone, onFailure)::describeShards,
        onFailure);
  }

  private void describeShards(GroupDefinition definition) {
    GroupState state = definition.state();
    response.setGroup(group).addAllMembers(state.getMembers());
    GroupFilter filter = state.getFilter();
    if (filter != null) {
      response.setFilter(filter.message());
    }
    for (int shard = 0; shard < loop.getTopology().getShardCount(); shard++) {
      DescribeGroupResponse.Shard.Builder row =
          response
              .addShardsBuilder()
              .setShard(shard)
              .setOwner(state.getOwner(shard))
              .setEpoch(state.getEpoch(shard));
      Consumer<ErrorDetail> onFailure =
          error -> {
            row.clearToken().clearLagChanges().setError(error);
            counter.succeed();
          };
      new GroupPositionCalls(loop, group, shard, 0, onFailure)
          .readPosition(
              definition,
              start -> measureLag(row.setToken(bindFilter(start.getToken(), filter)), onFailure));
    }
  }

  private String bindFilter(String token, @Nullable GroupFilter filter) {
    return token.isEmpty() || filter == null
        ? token
        : TokenFilters.bindFilter(
                ResumeToken.decode(token), filter, loop.getTopology().getFeatureLevel())
            .encode();
  }

  private void measureLag(
      DescribeGroupResponse.Shard.Builder row, Consumer<ErrorDetail> onFailure) {
    if (row.getToken().isEmpty()) {
      counter.succeed();
      return;
    }
    ResumeToken token = ResumeToken.decode(row.getToken());
    new StartResolver(loop, clock, row.getShard(), onFailure)
        .findLatest(
            latest -> {
              row.setLagChanges(Math.max(0, latest.sequence() - token.sequence()));
              probeExpiry(row, token, token.index(), onFailure);
            });
  }

  /** Reads the first unacknowledged change, whose age decides when the token expires. */
  private void probeExpiry(
      DescribeGroupResponse.Shard.Builder row,
      ResumeToken token,
      long nextIndex,
      Consumer<ErrorDetail> onFailure) {
    new FetchRequest(token, nextIndex, 0, PROBE_OPTIONS)
        .send(
            loop,
            reply -> {
              Runnable finish =
                  () -> {
                    setTimes(row, token, reply.items());
                    counter.succeed();
                  };
              if (token.isInSnapshot() && row.getLagChanges() > 0) {
                // The snapshot is readable, so a failure only leaves the age of the lag unknown.
                probeExpiry(row, token.withSnapshotCursor(null), token.index(), _ -> finish.run());
              } else if (reply.items().isEmpty()
                  && reply.progress() == FetchReply.Progress.BEHIND
                  && row.getLagChanges() > 0) {
                probeExpiry(row, reply.position(), reply.nextIndex(), onFailure);
              } else {
                finish.run();
              }
            },
            error -> {
              if (error.getCode() == ErrorCode.TOKEN_EXPIRED) {
                row.setExpired(true);
                counter.succeed();
              } else {
                onFailure.accept(error);
              }
            });
  }

  private void setTimes(DescribeGroupResponse.Shard.Builder row, ResumeToken token, Slice items) {
    if (!token.isInSnapshot() && !items.isEmpty()) {
      WireReader input = new WireReader(items.array(), items.offset(), items.length());
      input.readVarint();
      long commitTimeMs = input.readMessage(Change.parser()).getCommitTimeMs();
      row.setLagMs(Math.max(0, clock.getTimeMs() - commitTimeMs));
    }
    // A snapshot's pin holds the log beyond retentionMs, and for a lease after its release.
    long leaseMs =
        ResumeToken.decode(row.getToken()).isInSnapshot()
            ? loop.getSettings().get(StreamSettings.SNAPSHOT_LEASE).toMillis()
            : 0;
    row.setExpiresInMs(Math.max(leaseMs, retentionMs - row.getLagMs()));
  }
}
