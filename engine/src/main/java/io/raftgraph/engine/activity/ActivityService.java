package io.raftgraph.engine.activity;

import io.raftgraph.engine.runtime.Endpoints;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.CancelReadsRequest;
import io.raftgraph.protocol.v1.CancelReadsResponse;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.GetLoadRequest;
import io.raftgraph.protocol.v1.GetLoadResponse;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.ListReadsRequest;
import io.raftgraph.protocol.v1.ListReadsResponse;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.TraverseRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@code ActivityService}, and owns the records of each loop. */
public final class ActivityService {
  public static final List<Setting<?>> SETTINGS = List.of(SlowReadLog.THRESHOLD);

  private static final Logger LOG = LoggerFactory.getLogger(ActivityService.class);
  private static final Map<Class<?>, String> READ_METHODS =
      Map.of(
          GetRequest.class, "get",
          TraverseRequest.class, "traverse",
          FindPathsRequest.class, "find_paths",
          SubgraphRequest.class, "subgraph",
          ScanVerticesRequest.class, "scan_vertices");
  private static final int DEFAULT_READ_COUNT = 20;
  private static final int MAX_READ_COUNT = 1000;
  private static final int MAX_ID_LENGTH = 64;
  private static final int DEFAULT_VERTEX_COUNT = 10;

  /** Each loop and node reports this many, because the cluster's order may differ from its own. */
  private static final int MAX_VERTEX_COUNT = 100;

  private final Node node;
  private final List<RecentLoad> loadsByLoop = new ArrayList<>();
  private final List<RunningReads> readsByLoop = new ArrayList<>();

  private final ClusterGather<ListReadsRequest, ListReadsResponse> readGather =
      new ClusterGather<>(
          MessageType.LIST_READS,
          ListReadsRequest.parser(),
          ListReadsResponse.parser(),
          (loopIndex, request) -> readsByLoop.get(loopIndex).listReads(request.getLimit()),
          (request, parts) -> Reports.mergeReads(parts, request.getLimit()),
          nodeId -> ListReadsResponse.newBuilder().addUnreachableNodes(nodeId).build());
  private final ClusterGather<CancelReadsRequest, CancelReadsResponse> cancelGather =
      new ClusterGather<>(
          MessageType.CANCEL_READS,
          CancelReadsRequest.parser(),
          CancelReadsResponse.parser(),
          (loopIndex, request) -> readsByLoop.get(loopIndex).cancelReads(request.getIdsList()),
          (_, parts) -> Reports.mergeCancellations(parts),
          nodeId -> CancelReadsResponse.newBuilder().addUnreachableNodes(nodeId).build());
  private final ClusterGather<GetLoadRequest, GetLoadResponse> loadGather =
      new ClusterGather<>(
          MessageType.GET_LOAD,
          GetLoadRequest.parser(),
          GetLoadResponse.parser(),
          (loopIndex, _) -> createLoadReport(loopIndex),
          (_, parts) -> Reports.mergeLoads(parts, MAX_VERTEX_COUNT),
          nodeId -> GetLoadResponse.newBuilder().addUnreachableNodes(nodeId).build());

  public ActivityService(Node node) {
    this.node = node;
    for (EngineLoop loop : node.getLoops()) {
      // Sampling has its own generator, so that it changes no other random choice of a simulation.
      RecentLoad load = new RecentLoad(loop.getNowNs(), new SplittableRandom(loop.getIndex()));
      SlowReadLog slowLog =
          new SlowReadLog(loop.getSettings().get(SlowReadLog.THRESHOLD), loop.getMeterRegistry());
      // The start time keeps the id of an earlier process's read from naming a new one.
      String idPrefix =
          "%d-%d-%s-"
              .formatted(
                  loop.getNodeId(),
                  loop.getIndex(),
                  Long.toUnsignedString(loop.getWallTimeMs(), Character.MAX_RADIX));
      RunningReads reads =
          new RunningReads(loop.getNodeId(), idPrefix, loop::getNowNs, load, slowLog);
      loadsByLoop.add(load);
      readsByLoop.add(reads);
      loop.scheduleRepeating(
          RecentLoad.PERIOD_NS,
          () -> {
            reads.countProgress();
            load.beginPeriod(loop.getNowNs());
            slowLog.beginPeriod();
          });
    }
  }

  public RecentLoad getLoad(EngineLoop loop) {
    return loadsByLoop.get(loop.getIndex());
  }

  /**
   * Lists a Cypher statement that began {@code ageNs} ago. {@code onCancel} runs on {@code loop}.
   * Thread-safe.
   */
  public TrackedStatement trackStatement(
      EngineLoop loop, String principal, String text, long ageNs, Runnable onCancel) {
    RunningReads reads = readsByLoop.get(loop.getIndex());
    TrackedStatement statement = new TrackedStatement(loop, reads, principal, text, onCancel);
    loop.execute(() -> reads.addStatement(statement, ageNs));
    return statement;
  }

  /**
   * Must follow the registration of the read handlers of {@code loop}, and their other wrappers.
   */
  public void install(EngineLoop loop) {
    Endpoints endpoints = loop.getEndpoints();
    RunningReads reads = readsByLoop.get(loop.getIndex());
    READ_METHODS.forEach(
        (type, method) ->
            endpoints.wrapHandler(type, handler -> reads.trackHandler(method, handler)));
    List.of(readGather, cancelGather, loadGather).forEach(gather -> gather.registerCall(loop));
    endpoints.register(
        ListReadsRequest.class,
        (request, context) -> {
          int limit = resolveLimit(request.getLimit(), DEFAULT_READ_COUNT, MAX_READ_COUNT);
          readGather.gatherNodes(
              loop, request.toBuilder().setLimit(limit).build(), context::respond);
        });
    endpoints.register(
        CancelReadsRequest.class, (request, context) -> cancelReads(loop, request, context));
    endpoints.register(
        GetLoadRequest.class,
        (request, context) -> {
          int limit = resolveLimit(request.getLimit(), DEFAULT_VERTEX_COUNT, MAX_VERTEX_COUNT);
          loadGather.gatherNodes(
              loop, request, load -> context.respond(Reports.mergeLoads(List.of(load), limit)));
        });
  }

  private void cancelReads(EngineLoop loop, CancelReadsRequest request, RequestContext context) {
    if (request.getIdsCount() == 0
        || request.getIdsCount() > MAX_READ_COUNT
        || request.getIdsList().stream().anyMatch(id -> id.length() > MAX_ID_LENGTH)) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          "ids must hold 1 to " + MAX_READ_COUNT + " ids from the list of running reads");
    }
    cancelGather.gatherNodes(
        loop,
        request,
        response -> {
          if (response.getCancelledIdsCount() > 0) {
            LOG.info(
                "Cancelled the reads {}: principal='{}'",
                response.getCancelledIdsList(),
                context.getPrincipal());
          }
          context.respond(response);
        });
  }

  private GetLoadResponse createLoadReport(int loopIndex) {
    readsByLoop.get(loopIndex).countProgress();
    return loadsByLoop
        .get(loopIndex)
        .createReport(node.getLoops().get(loopIndex).getNowNs(), MAX_VERTEX_COUNT);
  }

  private static int resolveLimit(int limit, int defaultLimit, int maxLimit) {
    if (Integer.compareUnsigned(limit, maxLimit) > 0) {
      throw new RaftGraphException(
          ErrorCode.LIMIT_EXCEEDED,
          "limit is " + Integer.toUnsignedString(limit) + ", and must be at most " + maxLimit);
    }
    return limit == 0 ? defaultLimit : limit;
  }
}
