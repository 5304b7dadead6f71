package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.protocol.v1.Direction;

/** The edge lists that risk checks read, in all their versions. Immutable. */
record GraphModel(
    Keys keys,
    VersionedEdgeLists cardPayments,
    VersionedEdgeLists accountTransfers,
    VersionedEdgeLists accountDevices,
    VersionedEdgeLists deviceAccounts) {

  GraphModel(Workload workload, WriteHistory history) {
    this(
        workload.getDataSet().getKeys(),
        new VersionedEdgeLists(workload, history, EdgeLabel.PAID, Direction.OUT),
        new VersionedEdgeLists(workload, history, EdgeLabel.TRANSFER, Direction.OUT),
        new VersionedEdgeLists(workload, history, EdgeLabel.USED, Direction.OUT),
        new VersionedEdgeLists(workload, history, EdgeLabel.USED, Direction.IN));
  }
}
