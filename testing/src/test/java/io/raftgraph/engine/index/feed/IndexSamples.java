package io.raftgraph.engine.index.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.engine.index.coverage.PartCoverage;
import io.raftgraph.engine.index.message.EntryRun;
import io.raftgraph.engine.index.message.FeedProbe;
import io.raftgraph.engine.index.message.FeedReport;
import io.raftgraph.engine.index.message.LogRequest;
import io.raftgraph.engine.index.message.PageCodec;
import io.raftgraph.engine.index.message.PartPosition;
import io.raftgraph.engine.index.message.ProjectedChanges;
import io.raftgraph.engine.index.message.SnapshotPage;
import io.raftgraph.engine.index.message.SnapshotRequest;
import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryWriter;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.PartWriter;
import io.raftgraph.index.TraversalIndex;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.testing.history.Workload;
import io.raftgraph.testing.upgrade.Samples;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** See {@link Samples}. */
public final class IndexSamples {
  private static final Schema SCHEMA = Workload.createIndexSchema(true, List.of("out"));
  private static final IndexLayout LAYOUT = new IndexLayout(SCHEMA);
  private static final PartPosition POSITION = new PartPosition(211, 212, Samples.CONFIGURATION);

  private IndexSamples() {}

  public static void addTo(Samples samples) {
    samples.add("FeedProbe header", new FeedProbe.Header(201, 202, 203)::writeTo);
    FeedProbe probe = new FeedProbe();
    probe.shard = 3;
    probe.needsEntries = true;
    probe.needsRetransmission = true;
    probe.appliedIndex = 204;
    samples.add("FeedProbe", probe::writeTo);
    samples.add("FeedProbe fingerprint", output -> output.writeLong(LAYOUT.getFingerprint()));
    samples.add("FeedReport", createReport()::writeTo);
    samples.add("LogRequest", new LogRequest(Samples.SCHEMA, 1, 201, 202, true)::writeTo);
    samples.add(
        "SnapshotRequest", new SnapshotRequest(Samples.SCHEMA, 1, 201, new byte[] {2})::writeTo);
    WireWriter page = new WireWriter();
    new SnapshotPage(POSITION, new byte[] {3}).writeTo(page);
    samples.add("PageCodec with a SnapshotPage", PageCodec.encodePage(page, false).toByteArray());
    samples.add("EntryRun", IndexSamples::writeRun);
    samples.addFiles("PartFile", IndexSamples::writeFile);
  }

  private static FeedReport createReport() {
    FeedReport report = new FeedReport();
    report.shard = 3;
    report.position.set(201, 202, false);
    report.configurationIndex = 203;
    report.appliedIndex = 204;
    report.isFeed = true;
    report.floorIndex = 205;
    report.tailHashes = new int[] {206};
    report.omitsEntries = true;
    report.entries.wrap(new byte[] {7});
    return report;
  }

  private static void writeRun(WireWriter output) {
    ProjectedChanges changes = new ProjectedChanges();
    EntryRun.writeHeader(201, 202, output);
    EntryRun.writeEntry(
        LAYOUT, new Entry(202, 203, Entry.COMMAND, createPayload()), changes, output);
    EntryRun.writeEntry(
        LAYOUT,
        new Entry(203, 204, Entry.CONFIGURATION, Samples.CONFIGURATION.encode()),
        changes,
        output);
  }

  private static void writeFile(FileSystem files) {
    try (TraversalIndex index = new TraversalIndex(LAYOUT, 1, Long.MAX_VALUE)) {
      PartWriter writer = index.createPart(0);
      assertThat(writer.applyEntry(createPayload())).isTrue();
      writer.publish(POSITION.index(), new PartCoverage(POSITION, 2));
      var _ =
          new PartFile(files, index, 0, 213, () -> true)
              .write(
                  214,
                  sync -> {
                    sync.run();
                    return false;
                  },
                  _ -> {},
                  () -> Long.MAX_VALUE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] createPayload() {
    EntryWriter entry = new EntryWriter().begin(221, 222);
    ChangeView change = new ChangeView();
    change.source.wrap(Elements.createVertexId("account", "a").toByteArray());
    change.after.wrap(
        PropertyMap.newBuilder()
            .addProperties(Elements.createProperty("count", 223L))
            .addProperties(Elements.createProperty("padding", "x"))
            .build()
            .toByteArray());
    change.operation = Change.Operation.PUT_VERTEX;
    entry.appendChange(change);
    change.label.wrap(Slice.of(Workload.EDGE_LABEL));
    change.target.wrap(Elements.createVertexId("account", "b").toByteArray());
    change.key.wrap(Slice.of("key"));
    change.timestampMs = 224;
    change.edgeVersion = 225;
    change.operation = Change.Operation.PUT_OUT_EDGE;
    entry.appendChange(change);
    return entry.buildPayload();
  }
}
