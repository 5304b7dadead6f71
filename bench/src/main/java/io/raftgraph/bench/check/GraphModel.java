package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.protocol.v1.Direction;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiFunction;

/** The edge lists that risk checks read, in all their versions. Thread-safe. */
final class GraphModel {
  final Keys keys;
  final VersionedEdgeLists cardPayments;
  final VersionedEdgeLists accountTransfers;
  final NeighborTable transferTargets;
  final NeighborTable accountDevices;
  final NeighborTable deviceAccounts;

  final VersionedRisks risks;
  final long firstWindowStartMs;

  /** By row: the hash of the answer, or 0 until needed. Racing threads store the same value. */
  final int[] recentPaymentHashes;

  /** The same, with the milliseconds by which the window may advance in the upper 32 bits. */
  final AtomicLongArray transferTotals;

  GraphModel(Workload workload, WriteHistory history) {
    keys = workload.getDataSet().getKeys();
    BiFunction<EdgeLabel, Direction, CompletableFuture<VersionedEdgeLists>> startBuild =
        (label, direction) ->
            CompletableFuture.supplyAsync(
                () -> new VersionedEdgeLists(workload, history, label, direction));
    var payments = startBuild.apply(EdgeLabel.PAID, Direction.OUT);
    var transfers = startBuild.apply(EdgeLabel.TRANSFER, Direction.OUT);
    var devices = startBuild.apply(EdgeLabel.USED, Direction.OUT);
    var accounts = startBuild.apply(EdgeLabel.USED, Direction.IN);
    risks = new VersionedRisks(workload, history);
    accountDevices =
        new NeighborTable(devices.join(), keys, VertexLabel.DEVICE, RiskQuery.DEVICE_LIMIT);
    deviceAccounts =
        new NeighborTable(
            accounts.join(), keys, VertexLabel.ACCOUNT, RiskQuery.DEVICE_ACCOUNT_LIMIT);
    accountTransfers = transfers.join();
    transferTargets =
        new NeighborTable(accountTransfers, keys, VertexLabel.ACCOUNT, RiskQuery.TRANSFER_LIMIT);
    cardPayments = payments.join();
    recentPaymentHashes = new int[cardPayments.getRowCount()];
    transferTotals = new AtomicLongArray(accountTransfers.getRowCount());
    firstWindowStartMs = workload.getRiskCheck(0).windowStartMs();
  }
}
