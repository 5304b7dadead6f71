package io.raftgraph.engine.index.source;

import io.raftgraph.engine.index.message.ChangedKeys;
import io.raftgraph.engine.index.message.FeedProbe;
import io.raftgraph.engine.index.message.FeedReport;
import io.raftgraph.engine.index.message.ProjectedChanges;
import io.raftgraph.engine.runtime.Messenger;
import io.raftgraph.engine.shard.PublishedEntry;
import io.raftgraph.engine.shard.PublishedLog;
import io.raftgraph.engine.shard.ReplicaViews;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Answers the probes of index nodes for all replicas of this node. Owned by one loop. */
final class ProbeHandler {
  private static final int MAX_RUN_BYTES = 64 << 10;

  /** Bounds the loop time of a report on both nodes. The index fetches what a report omits. */
  private static final int MAX_REPORT_BYTES = 256 << 10;

  private static final int MAX_TAIL_HASH_COUNT = 1024;

  /**
   * By shard, the last entry that has been sent to one index. Probes overlap, so their applied
   * index is older. Only saves bytes: the index checks each run, and requests what it lacks.
   */
  private record SentEntries(long incarnation, long[] lastIndexes) {}

  private final Int2ObjectHashMap<SentEntries> sentEntriesByNode = new Int2ObjectHashMap<>();
  private final ReplicaViews views;
  private final FeedSource source;
  private final FeedProbe probe = new FeedProbe();
  private final FeedReport report = new FeedReport();
  private final ProjectedChanges changes = new ProjectedChanges();
  private final ChangedKeys changedKeys = new ChangedKeys();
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
                senderNode,
                probes,
                messenger.sendToLoop(senderNode, Messenger.ANY_LOOP, MessageType.INDEX_REPORT)));
  }

  private void writeReports(int senderNode, WireReader probes, WireWriter reports) {
    FeedProbe.Header header = FeedProbe.Header.readFrom(probes);
    header.writeTo(reports);
    SentEntries sent = sentEntriesByNode.get(senderNode);
    if (sent == null || sent.incarnation() != header.incarnation()) {
      sent = new SentEntries(header.incarnation(), new long[source.getShardCount()]);
      sentEntriesByNode.put(senderNode, sent);
    }
    FeedSource.Declaration declaration = source.findDeclaration(header.layoutFingerprint());
    int remainingBytes = MAX_REPORT_BYTES;
    while (probes.hasRemaining()) {
      probe.readFrom(probes);
      run.clear();
      sampleReport(declaration, sent.lastIndexes(), Math.min(remainingBytes, MAX_RUN_BYTES));
      report.writeTo(reports);
      remainingBytes -= run.size();
    }
  }

  /** {@code declaration} is null if this node does not know the layout of the index. */
  private void sampleReport(
      FeedSource.@Nullable Declaration declaration, long[] sentIndexes, int maxRunBytes) {
    report.shard = probe.shard;
    RecentEntries entries = source.findEntries(probe.shard);
    PublishedLog log = entries == null ? null : views.findLog(probe.shard);
    if (log == null || entries == null) {
      report.position.clear();
      return;
    }
    log.sampleReport(report.position);
    PublishedEntry last = log.getLastEntry();
    report.configurationIndex = last.getConfigurationIndex();
    report.isFeed = probe.needsEntries;
    report.tailHashes = null;
    if (probe.needsEntries && declaration != null && !report.position.isLeader()) {
      changedKeys.setLayout(declaration.layout(), declaration.fingerprint());
      report.tailHashes =
          last.listUnappliedKeys(probe.appliedIndex, MAX_TAIL_HASH_COUNT, changedKeys);
    }
    // Read after the tail, which lacks the entries that were applied meanwhile.
    report.appliedIndex =
        report.position.isLeader() ? report.position.getIndex() : log.getAppliedIndex();
    if (!probe.needsEntries) {
      return;
    }
    long sentIndex =
        Math.max(probe.appliedIndex, probe.needsRetransmission ? 0 : sentIndexes[probe.shard]);
    if (declaration != null) {
      sentIndex =
          entries.writeRun(declaration, sentIndex, report.appliedIndex, maxRunBytes, changes, run);
    }
    sentIndexes[probe.shard] = sentIndex;
    report.floorIndex = entries.getFloorIndex();
    report.omitsEntries = sentIndex < report.appliedIndex;
    report.entries.wrap(run);
  }
}
