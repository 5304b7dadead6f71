package io.raftgraph.bench.check;

import com.google.protobuf.Message;
import io.raftgraph.bench.cluster.RequestEncoder;
import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.RiskCheck;
import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.bench.workload.Variant;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Executes payments on a {@link ReferenceGraph} and records them as a real run would. Payment n is
 * sent at tick 2n + 1 and its risk check one tick later. Each request takes effect and is answered
 * after random delays.
 */
final class SimulatedRun {
  static final int SHARD_COUNT = 4;

  private record Event(int tick, Runnable action) {}

  final Violations violations = new Violations();
  final Workload workload;
  int maxDelayTicks = 1;
  int stepBudget = AnswerChecker.DEFAULT_STEP_BUDGET;

  /** Moves the execution of every read, but not its recorded times. */
  int readShiftTicks;

  BiFunction<RiskQuery, Message, Message> answerFault = (_, answer) -> answer;
  Consumer<List<Change>> streamFault = _ -> {};
  final Set<Integer> paymentsReportedAsRefused = new HashSet<>();
  int alteredAnswerCount;

  /** Whether reads see the in halves of the payments. */
  boolean showsInHalves = true;

  /** The delay with which the stream delivers a change, or null if it does so after the run. */
  Integer deliveryDelayTicks;

  private final Random random = new Random(7);
  private final ReferenceGraph graph = new ReferenceGraph();
  private final RequestEncoder encoder;
  private final WriteHistory history = new WriteHistory(SHARD_COUNT);
  private final List<Event> events = new ArrayList<>();

  SimulatedRun(Variant variant) {
    workload = new Workload(new DataSet(42, 0.00001, variant));
    // With wait_for: SOURCE, only the stream shows when an in half was saved.
    deliveryDelayTicks = variant.isRelaxed() ? Integer.valueOf(0) : null;
    encoder = new RequestEncoder(workload.getDataSet().getKeys());
  }

  AnswerChecker.Result runAndCheck(int paymentCount) {
    loadDataSet();
    graph.appliesInHalves = showsInHalves;
    int firstChange = graph.changes.size();
    history.prepareRun(paymentCount, payment -> 2 * payment + 1);
    AnswerLog answers = new AnswerLog(paymentCount, row -> row, workload.getDataSet().getVariant());
    for (int payment = 0; payment < paymentCount; payment++) {
      scheduleWrite(payment);
      for (int queryIndex = 0; queryIndex < RiskCheck.QUERY_COUNT; queryIndex++) {
        scheduleQuery(payment, queryIndex, answers);
      }
    }
    events.sort(Comparator.comparingInt(Event::tick));
    events.forEach(event -> event.action().run());
    recordChanges(new ArrayList<>(graph.changes.subList(firstChange, graph.changes.size())));
    new WriteChecker(workload, history, violations).checkWrites();
    return new AnswerChecker(workload, history, stepBudget, violations).checkAnswers(answers);
  }

  private void loadDataSet() {
    DataSet dataSet = workload.getDataSet();
    IntStream.range(0, dataSet.getVertexCount(VertexLabel.ACCOUNT))
        .forEach(
            index ->
                applyWrite(
                    request ->
                        encoder.writeVertex(
                            request,
                            VertexLabel.ACCOUNT,
                            index,
                            dataSet.getKeys().getInitialRisk(VertexLabel.ACCOUNT, index),
                            Workload.NO_PAYMENT)));
    for (EdgeLabel label : EdgeLabel.values()) {
      IntStream.range(0, dataSet.getEdgeCount(label))
          .forEach(
              number ->
                  applyWrite(
                      request -> encoder.writeNewEdge(request, dataSet.getEdge(label, number))));
    }
  }

  private void scheduleWrite(int payment) {
    int effectTick = 2 * payment + 1 + random.nextInt(maxDelayTicks);
    events.add(
        new Event(
            effectTick,
            () -> {
              MutationResult result =
                  applyWrite(
                      request ->
                          encoder.writePayment(request, payment, workload.getWrite(payment)));
              if (paymentsReportedAsRefused.contains(payment)) {
                history.recordRefusal(payment);
              } else {
                history.recordAcknowledgement(
                    payment, result, effectTick + random.nextInt(maxDelayTicks));
              }
            }));
  }

  private void scheduleQuery(int payment, int queryIndex, AnswerLog answers) {
    int sendTick = 2 * payment + 2;
    int effectTick = sendTick + random.nextInt(maxDelayTicks);
    RiskCheck check = workload.getRiskCheck(payment);
    RiskQuery query = check.getQuery(queryIndex);
    events.add(
        new Event(
            effectTick + readShiftTicks,
            () -> {
              byte[] answer = executeQuery(check, query).toByteArray();
              AnswerDigest digest =
                  new AnswerDecoder(workload.getDataSet().getKeys())
                      .decodeAnswer(query, answer, 0, answer.length);
              answers.recordAnswer(
                  payment,
                  queryIndex,
                  sendTick,
                  effectTick + random.nextInt(maxDelayTicks),
                  digest);
            }));
  }

  private Message executeQuery(RiskCheck check, RiskQuery query) {
    WireReader request = encodeRequest(writer -> encoder.writeQuery(writer, check, query));
    Message correct =
        query == RiskQuery.TRANSFER_CYCLE
            ? graph.findCycle(request.readMessage(FindPathsRequest.parser()))
            : graph.traverse(request.readMessage(TraverseRequest.parser()));
    Message answer = answerFault.apply(query, correct);
    alteredAnswerCount += answer.equals(correct) ? 0 : 1;
    return answer;
  }

  private MutationResult applyWrite(Consumer<WireWriter> requestWriter) {
    return graph.applyMutation(
        encodeRequest(requestWriter).readMessage(WriteRequest.parser()).getMutations(0));
  }

  private static WireReader encodeRequest(Consumer<WireWriter> requestWriter) {
    WireWriter request = new WireWriter();
    requestWriter.accept(request);
    return new WireReader(new WireWriter().writeBytes(request.toByteArray()).toByteArray());
  }

  private void recordChanges(List<Change> changes) {
    streamFault.accept(changes);
    ChangeDecoder decoder = new ChangeDecoder(workload);
    for (Change change : changes) {
      decoder.decodeChange(change.toByteArray(), 0, change.getSerializedSize());
      int tick =
          deliveryDelayTicks == null
              ? Integer.MAX_VALUE
              : 2 * decoder.getPayment() + maxDelayTicks + deliveryDelayTicks;
      history.recordChange(decoder, change.getSequence(), tick, violations);
    }
  }
}
