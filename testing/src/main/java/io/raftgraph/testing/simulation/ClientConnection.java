package io.raftgraph.testing.simulation;

import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.raftgraph.engine.admission.RequestPriority;
import io.raftgraph.engine.admission.RequestScheduler;
import io.raftgraph.engine.admission.ScheduledRequest;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.SharedRound;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.ConfirmDiskRequest;
import io.raftgraph.protocol.v1.ConfirmDiskResponse;
import io.raftgraph.protocol.v1.CreateCredentialRequest;
import io.raftgraph.protocol.v1.CreateCredentialResponse;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.FinalizeUpgradeRequest;
import io.raftgraph.protocol.v1.FinalizeUpgradeResponse;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.v1.ForceLeaderRequest;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.JoinGroupRequest;
import io.raftgraph.protocol.v1.JoinGroupResponse;
import io.raftgraph.protocol.v1.OfferArchiveSnapshotRequest;
import io.raftgraph.protocol.v1.OfferArchiveSnapshotResponse;
import io.raftgraph.protocol.v1.ReadArchiveLogRequest;
import io.raftgraph.protocol.v1.ReadArchiveLogResponse;
import io.raftgraph.protocol.v1.ReadArchiveSnapshotRequest;
import io.raftgraph.protocol.v1.ReadArchiveSnapshotResponse;
import io.raftgraph.protocol.v1.RoutingRequest;
import io.raftgraph.protocol.v1.RoutingResponse;
import io.raftgraph.protocol.v1.SafeToStopRequest;
import io.raftgraph.protocol.v1.SafeToStopResponse;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.ScanVerticesResponse;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.UpdateRetentionRequest;
import io.raftgraph.protocol.v1.VerifyEdgesRequest;
import io.raftgraph.protocol.v1.VerifyEdgesResponse;
import io.raftgraph.protocol.v1.VerifyReplicasRequest;
import io.raftgraph.protocol.v1.VerifyReplicasResponse;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.history.AttributionChecker;
import io.raftgraph.testing.history.History;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries one request to an endpoint of a node, and its result back. */
final class ClientConnection extends ScheduledRequest implements RequestContext {
  /** Longer than the requests' own timeout, so that it ends only the waits for a paused node. */
  private static final long CLIENT_TIMEOUT_NS = 1200 * Scheduler.MILLISECOND_NS;

  private static final long FORCE_LEADER_TIMEOUT_NS = 20 * Scheduler.SECOND_NS;

  /** Long enough for other calls to succeed before an abandoned one arrives. */
  private static final long LATE_COPY_DELAY_NS = 500 * Scheduler.MILLISECOND_NS;

  /** What the consecutive reads of one Cypher statement share. */
  record Statement(SimulatedProcess process, EngineLoop loop, SharedRound round) {}

  private final SimulatedCluster cluster;
  private final SimulatedProcess process;
  private final EngineLoop loop;
  private final Message request;
  private final Consumer<Message> onResult;
  private final Runnable abandonment = this::abandonRequest;
  private final boolean isRackLocal;
  private final @Nullable SharedRound sharedRound;
  private boolean completed;
  private boolean delivered;
  private boolean hasArrived;
  private boolean isAbandoned;
  private boolean isCancelled;

  private ClientConnection(
      SimulatedCluster cluster,
      SimulatedProcess process,
      Message request,
      @Nullable Statement statement,
      Consumer<Message> onResult) {
    this.cluster = cluster;
    this.isRackLocal = cluster.scheduler.drawChance(0.5);
    this.process = process;
    this.loop =
        statement == null ? cluster.scheduler.drawElement(process.getLoops()) : statement.loop();
    this.sharedRound = statement == null ? null : statement.round();
    this.request = request;
    this.onResult = onResult;
  }

  /**
   * Sends {@code request}, and calls {@code onResult} once with a response or an {@link
   * ErrorDetail}.
   */
  static void sendRequest(
      SimulatedCluster cluster,
      SimulatedProcess process,
      Message request,
      Consumer<Message> onResult) {
    sendRequest(cluster, process, request, RequestPriority.LIVE, 0, onResult);
  }

  static void sendRequest(
      SimulatedCluster cluster,
      SimulatedProcess process,
      Message request,
      RequestPriority priority,
      int rank,
      Consumer<Message> onResult) {
    ClientConnection connection = new ClientConnection(cluster, process, request, null, onResult);
    connection.setPriority(priority, rank);
    connection.scheduleArrival();
  }

  /** Like {@link #sendRequest}, for a read of {@code statement}. */
  static void sendStatementRead(
      SimulatedCluster cluster, Statement statement, Message request, Consumer<Message> onResult) {
    ClientConnection connection =
        new ClientConnection(cluster, statement.process(), request, statement, onResult);
    connection.setPriority(RequestPriority.LIVE, 0);
    connection.scheduleArrival();
  }

  private void scheduleArrival() {
    Scheduler scheduler = cluster.scheduler;
    process.getExitListeners().add(abandonment);
    // An early timeout with a late delivery makes a first attempt race with its own retry.
    boolean isDelayed =
        cluster.profile.faults().contains(Fault.MESSAGE_DELAY) && scheduler.drawChance(0.05);
    long delayNs = cluster.profile.networkDelayNs() * (isDelayed ? 20 : 1);
    long timeoutNs =
        request instanceof ForceLeaderRequest ? FORCE_LEADER_TIMEOUT_NS : CLIENT_TIMEOUT_NS;
    scheduler.schedule(isDelayed ? delayNs : timeoutNs, abandonment);
    if (isDelayed && !(request instanceof WriteRequest)) {
      delayNs = Math.max(delayNs, LATE_COPY_DELAY_NS);
    }
    scheduler.scheduleRandomly(
        delayNs,
        () -> {
          process.runOnLoop(loop, this::submitRequest);
          hasArrived = true;
          deliverCancellation();
        });
  }

  /** Like {@link #sendRequest}, through a random running node. Waits until a node runs. */
  static void sendToRandomNode(
      SimulatedCluster cluster, Message request, Consumer<Message> onResult) {
    SimulatedProcess process = cluster.scheduler.drawElement(cluster.getMachines()).process;
    if (process == null) {
      cluster.scheduler.scheduleRandomly(
          10 * Scheduler.MILLISECOND_NS, () -> sendToRandomNode(cluster, request, onResult));
    } else {
      sendRequest(cluster, process, request, onResult);
    }
  }

  static <T> T parseMessage(Parser<T> parser, byte[] bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError("the engine produced an invalid protobuf message", e);
    }
  }

  private void submitRequest() {
    boolean isWrite = request instanceof WriteRequest;
    boolean isRead =
        request instanceof GetRequest
            || request instanceof TraverseRequest
            || request instanceof FindPathsRequest;
    if ((isRead || isWrite) && !getRequestScheduler().tryStartRequest(this, isWrite)) {
      getRequestScheduler().queueRequest(this);
    } else {
      startQueued();
    }
  }

  private RequestScheduler getRequestScheduler() {
    return process.getEngine().getRequestScheduler(loop);
  }

  @Override
  protected void startQueued() {
    loop.getEndpoints().handle(request, this);
  }

  @Override
  protected void refuseQueued() {
    fail(ErrorCode.OVERLOADED, "the request scheduler has refused the request");
  }

  @Override
  public String getPrincipal() {
    return cluster.hasPrincipals && request instanceof WriteRequest write
        ? AttributionChecker.getPrincipal(write)
        : "";
  }

  @Override
  public @Nullable SharedRound getSharedRound() {
    return sharedRound;
  }

  @Override
  public boolean isRackLocal() {
    return isRackLocal;
  }

  @Override
  public boolean isCancelled() {
    return isCancelled;
  }

  @Override
  public void respond(byte[] encodedResponse, int offset, int length) {
    Parser<? extends Message> parser =
        switch (request) {
          case WriteRequest _ -> WriteResponse.parser();
          case ApplySchemaRequest _ -> ApplySchemaResponse.parser();
          case CreateCredentialRequest _ -> CreateCredentialResponse.parser();
          case GetRequest _ -> GetResponse.parser();
          case TraverseRequest _ -> TraverseResponse.parser();
          case FindPathsRequest _ -> FindPathsResponse.parser();
          case ScanVerticesRequest _ -> ScanVerticesResponse.parser();
          case VerifyEdgesRequest _ -> VerifyEdgesResponse.parser();
          case VerifyReplicasRequest _ -> VerifyReplicasResponse.parser();
          case JoinGroupRequest _ -> JoinGroupResponse.parser();
          case FinalizeUpgradeRequest _ -> FinalizeUpgradeResponse.parser();
          case ConfirmDiskRequest _ -> ConfirmDiskResponse.parser();
          case SafeToStopRequest _ -> SafeToStopResponse.parser();
          case RoutingRequest _ -> RoutingResponse.parser();
          case ReadArchiveLogRequest _ -> ReadArchiveLogResponse.parser();
          case OfferArchiveSnapshotRequest _ -> OfferArchiveSnapshotResponse.parser();
          case ReadArchiveSnapshotRequest _ -> ReadArchiveSnapshotResponse.parser();
          default -> Empty.parser();
        };
    completeRequest(
        parseMessage(parser, Arrays.copyOfRange(encodedResponse, offset, offset + length)));
  }

  @Override
  public void fail(ErrorDetail error) {
    completeRequest(error);
  }

  private void completeRequest(Message result) {
    if (completed) {
      throw new AssertionError("a " + request.getClass().getSimpleName() + " was completed twice");
    }
    completed = true;
    getRequestScheduler().finishRequest(this);
    if (process.isAlive()) {
      process.getExitListeners().remove(abandonment);
      cluster.scheduler.scheduleRandomly(
          cluster.profile.networkDelayNs(), () -> deliverResult(result));
    }
  }

  /**
   * The node reads the cancellation after the request. Only changes of a policy depend on it, so
   * other requests run on, which leaves more races.
   */
  private void deliverCancellation() {
    if (hasArrived
        && isAbandoned
        && (request instanceof EdgeTtl
            || request instanceof ApplySchemaRequest
            || request instanceof UpdateRetentionRequest)) {
      process.runOnNode(() -> isCancelled = true);
    }
  }

  private void abandonRequest() {
    isAbandoned = !delivered;
    deliverCancellation();
    deliverResult(History.NO_RESPONSE);
  }

  private void deliverResult(Message result) {
    if (!delivered) {
      delivered = true;
      process.getExitListeners().remove(abandonment);
      onResult.accept(result);
    }
  }
}
