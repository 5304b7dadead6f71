package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.GeneratedEdge;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.PaymentWrite;
import io.raftgraph.bench.workload.PropertyNames;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.MutationResult;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Checks that each change is exactly the effect of its payment's write, that each edge change has
 * both halves, and that each acknowledgement matches a change.
 */
public final class WriteChecker {
  private final Workload workload;
  private final DataSet dataSet;
  private final Keys keys;
  private final WriteHistory history;
  private final Violations violations;

  public WriteChecker(Workload workload, WriteHistory history, Violations violations) {
    this.workload = workload;
    this.history = history;
    this.violations = violations;
    dataSet = workload.getDataSet();
    keys = dataSet.getKeys();
  }

  public void checkWrites() {
    CompletableFuture<Void> sequentialChecks =
        CompletableFuture.allOf(
            CompletableFuture.runAsync(this::checkRiskUpdates),
            CompletableFuture.runAsync(this::checkDeviceUses));
    IntStream.range(0, history.getEndPayment()).parallel().forEach(this::checkPayment);
    sequentialChecks.join();
    long wrongCount = history.countWrongImportedEdges();
    if (wrongCount > 0) {
      violations.addViolation(
          wrongCount + " imported edges do not have each half once in the stream");
    }
  }

  private void checkPayment(int payment) {
    PaymentWrite write = workload.getWrite(payment);
    int sequence = history.decidedChanges.sequences[payment];
    boolean needsInHalf = sequence != 0 && !(write instanceof PaymentWrite.RiskUpdate);
    if (needsInHalf != (history.inHalfChanges.sequences[payment] != 0)) {
      violations.addViolation("payment " + payment + " changed only one half of its edge");
    }
    if (history.acknowledgementTicks[payment] != 0) {
      checkAcknowledgement(payment, write, sequence);
    } else if (sequence != 0 && history.acknowledgedOutcomes[payment] == WriteHistory.REFUSED) {
      violations.addViolation(
          "payment " + payment + " was reported as not applied, but has a change");
    }
    if (sequence != 0 && write instanceof PaymentWrite.NewEdge(GeneratedEdge edge)) {
      checkEdgeChange(
          payment, edge, Digests.ABSENT, Digests.hashPaymentProperties(keys.getEdgeKey(edge.id())));
    } else if (sequence != 0 && write instanceof PaymentWrite.EdgeDeletion(GeneratedEdge edge)) {
      checkEdgeChange(
          payment, edge, Digests.hashPaymentProperties(keys.getEdgeKey(edge.id())), Digests.ABSENT);
      int creationSequence = edge.id() < 0 ? -1 : history.decidedChanges.sequences[edge.id()];
      if (creationSequence == 0 || creationSequence >= sequence) {
        violations.addViolation("payment " + payment + " deleted an edge that did not exist");
      }
    }
  }

  private void checkAcknowledgement(int payment, PaymentWrite write, int sequence) {
    int outcome = history.acknowledgedOutcomes[payment];
    boolean hasChangeVersion = sequence != 0 && history.acknowledgedVersions[payment] == sequence;
    boolean valid =
        switch (write) {
          case PaymentWrite.NewEdge _ ->
              hasChangeVersion && outcome == MutationResult.Outcome.CREATED_VALUE;
          case PaymentWrite.DeviceUse _, PaymentWrite.RiskUpdate _ ->
              hasChangeVersion && outcome == MutationResult.Outcome.UPDATED_VALUE;
          case PaymentWrite.EdgeDeletion(GeneratedEdge edge) ->
              sequence != 0
                  ? outcome == MutationResult.Outcome.DELETED_VALUE
                  : outcome == MutationResult.Outcome.UNCHANGED_VALUE
                      && !wasSavedBefore(edge, payment);
        };
    if (!valid) {
      violations.addViolation(
          "payment %d was acknowledged as %s with version %d, but %s"
              .formatted(
                  payment,
                  MutationResult.Outcome.forNumber(outcome),
                  history.acknowledgedVersions[payment],
                  sequence == 0 ? "has no change" : "its change has sequence " + sequence));
    }
  }

  /** Returns whether {@code edge} was certainly saved before {@code payment} was sent. */
  private boolean wasSavedBefore(GeneratedEdge edge, int payment) {
    return edge.id() < 0
        || (history.decidedChanges.sequences[edge.id()] != 0
            && history.getSavedTick(history.decidedChanges, edge.id())
                < history.getEarliestSendTick(payment));
  }

  private void checkRiskUpdates() {
    long[] propertyHashes = new long[dataSet.getVertexCount(VertexLabel.ACCOUNT)];
    Arrays.setAll(
        propertyHashes,
        account ->
            Digests.hashProperty(
                PropertyNames.RISK, keys.getInitialRisk(VertexLabel.ACCOUNT, account)));
    for (int payment : listPayments(PaymentWrite.RiskUpdate.class)) {
      PaymentWrite.RiskUpdate update = (PaymentWrite.RiskUpdate) workload.getWrite(payment);
      long vertexHash =
          Digests.hashVertex(
              VertexLabel.ACCOUNT, keys.getVertexKey(VertexLabel.ACCOUNT, update.account()));
      long afterHash =
          Digests.hashProperty(PropertyNames.RISK, update.risk())
              + Digests.hashProperty(PropertyNames.LAST_PAYMENT, payment);
      checkHash(
          history.decidedChanges,
          payment,
          Digests.hashChange(
              Change.Operation.PUT_VERTEX_VALUE,
              vertexHash,
              propertyHashes[update.account()],
              afterHash));
      propertyHashes[update.account()] = afterHash;
    }
  }

  private void checkDeviceUses() {
    record EdgeState(long timestampMs, int count, long propertiesHash, int inHalfSequence) {}
    Int2ObjectHashMap<EdgeState> states = new Int2ObjectHashMap<>();
    for (int payment : listPayments(PaymentWrite.DeviceUse.class)) {
      GeneratedEdge edge = ((PaymentWrite.DeviceUse) workload.getWrite(payment)).edge();
      EdgeState before = states.get(edge.id());
      if (before == null) {
        long timestampMs = dataSet.getTimestampMs(edge.label(), edge.source(), ~edge.id());
        before = new EdgeState(timestampMs, 1, Digests.hashProperty(PropertyNames.COUNT, 1), 0);
      }
      EdgeState after =
          new EdgeState(
              Math.max(before.timestampMs(), edge.timestampMs()),
              before.count() + 1,
              Digests.hashProperty(PropertyNames.COUNT, before.count() + 1L)
                  + Digests.hashProperty(PropertyNames.LAST_PAYMENT, payment),
              history.inHalfChanges.sequences[payment]);
      states.put(edge.id(), after);
      GeneratedEdge updated =
          new GeneratedEdge(
              edge.label(), edge.source(), edge.target(), edge.id(), after.timestampMs());
      checkEdgeChange(payment, updated, before.propertiesHash(), after.propertiesHash());
      if (after.inHalfSequence() != 0 && after.inHalfSequence() < before.inHalfSequence()) {
        violations.addViolation(
            "payment " + payment + " has a different order in the two halves of its edge");
      }
    }
  }

  /** An element's changes are in one shard, so an order by sequence is their commit order. */
  private int[] listPayments(Class<? extends PaymentWrite> writeType) {
    return history.decidedChanges.listPaymentsInOrder(
        payment -> writeType.isInstance(workload.getWrite(payment)));
  }

  private void checkEdgeChange(int payment, GeneratedEdge edge, long beforeHash, long afterHash) {
    boolean deleted = afterHash == Digests.ABSENT;
    int outOperation =
        deleted ? Change.Operation.DELETE_OUT_EDGE_VALUE : Change.Operation.PUT_OUT_EDGE_VALUE;
    int inOperation =
        deleted ? Change.Operation.DELETE_IN_EDGE_VALUE : Change.Operation.PUT_IN_EDGE_VALUE;
    long edgeHash = Digests.hashEdge(keys, edge);
    checkHash(
        history.decidedChanges,
        payment,
        Digests.hashChange(outOperation, edgeHash, beforeHash, afterHash));
    checkHash(
        history.inHalfChanges,
        payment,
        Digests.hashChange(inOperation, edgeHash, beforeHash, afterHash));
  }

  private void checkHash(ChangeLog log, int payment, int expectedHash) {
    if (log.sequences[payment] != 0 && log.hashes[payment] != expectedHash) {
      violations.addViolation(
          "a change of payment " + payment + " differs from " + workload.getWrite(payment));
    }
  }
}
