package io.raftgraph.testing.indexstore;

import io.raftgraph.bench.cluster.RequestEncoder;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.RiskCheck;
import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.engine.index.IndexCoverage;
import io.raftgraph.engine.query.index.operator.FallbackException;
import io.raftgraph.engine.query.index.operator.IndexSession;
import io.raftgraph.engine.query.index.plan.IndexPlan;
import io.raftgraph.engine.query.search.PathPlan;
import io.raftgraph.engine.query.traversal.TraversalPlan;
import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.TimeWindow;
import io.raftgraph.index.IndexReader;
import io.raftgraph.index.TraversalIndex;
import io.raftgraph.protocol.compact.CompactMessage;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Runs a risk check as a node does, from its plans to its encoded responses. */
final class PlannedCheck {
  private static final long MAX_COST = 16_384;

  private static final IndexCoverage FULL_COVERAGE =
      new IndexCoverage() {
        @Override
        public boolean isCovered(IndexReader reader, int shard) {
          return true;
        }

        @Override
        public boolean isCovered(IndexReader reader, int shard, long vertexHash) {
          return true;
        }

        @Override
        public boolean mayLag() {
          return false;
        }

        @Override
        public long getLagMs(IndexReader reader, int shard) {
          return 0;
        }

        @Override
        public long getLagEntries(IndexReader reader, int shard) {
          return 0;
        }
      };

  long responseBytes;

  private final IndexReader reader;
  private final IndexSession session;

  /** Lacks the queries that the index does not cover. */
  private final Map<RiskQuery, IndexPlan> plans = new EnumMap<>(RiskQuery.class);

  PlannedCheck(TraversalIndex index, Keys keys) {
    reader = index.createReader();
    session = new IndexSession(reader, index.getLayout(), index.getShardCount());
    for (RiskQuery query : RiskQuery.values()) {
      WireWriter request = new WireWriter();
      new RequestEncoder(keys).writeQuery(request, new RiskCheck(0, 0, 0, 1, false), query);
      Slice bytes = new Slice().wrap(request);
      IndexPlan plan =
          IndexPlan.compile(
              query == RiskQuery.TRANSFER_CYCLE
                  ? new PathPlan(bytes.parseMessage(FindPathsRequest.parser()))
                  : new TraversalPlan(bytes.parseMessage(TraverseRequest.parser())),
              index.getLayout());
      if (plan != null) {
        plans.put(query, plan);
      }
    }
  }

  void runCheck(RiskCheck check, Slice cardId, Slice accountId) {
    reader.begin();
    session.beginBatch(FULL_COVERAGE, CompiledSchema.EMPTY);
    session.getBatchStarts().addRead(List.of(cardId));
    session.getBatchStarts().addRead(List.of(accountId));
    session.getBatchStarts().findVertices();
    for (int index = 0; index < RiskCheck.QUERY_COUNT; index++) {
      RiskQuery query = check.getQuery(index);
      IndexPlan plan = plans.get(query);
      if (plan != null) {
        runPlan(
            plan,
            query == RiskQuery.RECENT_PAYMENTS ? cardId : accountId,
            query == RiskQuery.TRANSFER_TOTALS
                ? List.of(new TimeWindow(check.windowStartMs(), check.windowEndMs()))
                : List.of());
      }
    }
    reader.end();
  }

  private void runPlan(IndexPlan plan, Slice startId, List<TimeWindow> windows) {
    session.beginRead(MAX_COST, Long.MAX_VALUE, null);
    try {
      plan.run(session, List.of(startId), windows);
    } catch (FallbackException _) {
      // A cycle was found, whose edges a node reads on the shards.
      return;
    }
    CompactMessage compact = session.finishResponse();
    responseBytes += compact == null ? session.getResponse().size() : compact.length();
  }
}
