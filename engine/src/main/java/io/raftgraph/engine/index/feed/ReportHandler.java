package io.raftgraph.engine.index.feed;

import io.raftgraph.engine.index.message.FeedProbe;
import io.raftgraph.engine.index.message.FeedReport;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.protocol.wire.WireReader;

/** Applies the reports that one loop receives. */
public final class ReportHandler {
  private final EngineLoop loop;
  private final FeedReport report = new FeedReport();
  private final RunApplier applier = new RunApplier();

  public ReportHandler(EngineLoop loop) {
    this.loop = loop;
  }

  /** Handles a {@link MessageType#INDEX_REPORT}. */
  public void applyReports(LiveIndex live, int senderNode, WireReader reports) {
    FeedProbe.Header header = FeedProbe.Header.readFrom(reports);
    if (!header.equals(live.createProbeHeader(header.round()))) {
      return;
    }
    live.getProbedNode(senderNode).recordReport(header.round(), loop.getNowNs());
    live.getCounters().reportedBytes().increment(reports.remaining());
    while (reports.hasRemaining()) {
      report.readFrom(reports);
      try {
        if (!live.getPart(report.shard).applyReport(senderNode, header.round(), report, applier)) {
          live.getSupplier(report.shard).requestFetch(senderNode);
        }
      } catch (RuntimeException e) {
        // All index nodes would fail on this entry, and halting them would stop their replicas too.
        live.getSupplier(report.shard).reportFailure(e);
      }
      if (report.position.isPresent() && !report.entries.isEmpty()) {
        // Keeps the periodic rounds frequent on a node without replicas.
        loop.markActive();
      }
    }
    live.notifyProgress();
  }
}
