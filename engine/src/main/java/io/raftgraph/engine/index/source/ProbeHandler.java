package io.raftgraph.engine.index.source;

import io.raftgraph.engine.index.message.FeedProbe;
import io.raftgraph.engine.index.message.FeedReport;
import io.raftgraph.engine.index.message.ProjectedChanges;
import io.raftgraph.engine.runtime.Messenger;
import io.raftgraph.engine.shard.PublishedEntry;
import io.raftgraph.engine.shard.PublishedLog;
import io.raftgraph.engine.shard.ReplicaViews;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.log.ChangedVertices;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/** Answers the probes of index nodes for all replicas of this node. Owned by one loop. */
final class ProbeHandler {
  private static final int MAX_RUN_BYTES = 64 << 10;

  /** Bounds the loop time of a report on both nodes. The index fetches what a report omits. */
  private static final int MAX_REPORT_BYTES = 256 << 10;

  private static final int MAX_TAIL_HASH_COUNT = 1024;

  private final ReplicaViews views;
  private final FeedSource source;
  private final FeedProbe probe = new FeedProbe();
  private final FeedReport report = new FeedReport();
  private final ProjectedChanges changes = new ProjectedChanges();
  private final ChangedVertices changedVertices = new ChangedVertices();
  private final WireWriter run = new WireWriter();

  private ProbeHandler(ReplicaViews views, FeedSource source) {
    this.views = views;
    this.source = source;
  }

  static void install(Messenger messenger, ReplicaViews views, FeedSource source) {
    ProbeHandler handler = new ProbeHandler(views, source);
    messenger.register(
        MessageType.INDEX_PROBE,
        (senderNode, _, _, probes) ->
            handler.writeReports(
                probes,
                messenger.sendToLoop(senderNode, Messenger.ANY_LOOP, MessageType.INDEX_REPORT)));
  }

  private void writeReports(WireReader probes, WireWriter reports) {
    FeedProbe.Header header = FeedProbe.Header.readFrom(probes);
    header.writeTo(reports);
    FeedSource.Declaration declaration = source.getDeclaration();
    int remainingBytes =
        declaration.fingerprint() == header.layoutFingerprint() ? MAX_REPORT_BYTES : 0;
    while (probes.hasRemaining()) {
      probe.readFrom(probes);
      run.clear();
      sampleReport(declaration, Math.min(remainingBytes, MAX_RUN_BYTES));
      report.writeTo(reports);
      remainingBytes -= run.size();
    }
  }

  private void sampleReport(FeedSource.Declaration declaration, int maxRunBytes) {
    report.shard = probe.shard;
    PublishedLog log = views.findLog(probe.shard);
    RecentEntries entries = source.findEntries(probe.shard);
    if (log == null || entries == null) {
      report.position.clear();
      return;
    }
    log.sampleReport(report.position);
    PublishedEntry last = log.getLastEntry();
    report.configurationIndex = last.getConfigurationIndex();
    report.tailHashes =
        probe.needsEntries && !report.position.isLeader()
            ? last.listUnappliedHashes(probe.appliedIndex, MAX_TAIL_HASH_COUNT, changedVertices)
            : null;
    // Read after the tail, which lacks the entries that were applied meanwhile.
    report.appliedIndex =
        report.position.isLeader() ? report.position.getIndex() : log.getAppliedIndex();
    report.floorIndex = entries.getFloorIndex();
    report.omitsEntries =
        probe.needsEntries
            && !entries.writeRun(
                declaration, probe.appliedIndex, report.appliedIndex, maxRunBytes, changes, run);
    report.entries.wrap(run);
  }
}
