package io.raftgraph.bench.scenario;

import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.bench.payments.PaymentRun;
import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.GeneratedEdge;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.bench.workload.Workload;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Runs {@code raftgraph import} on a CSV file with a tenth as many edges as the data set. They join
 * its accounts, under a label that no risk check reads. The consumers receive them all.
 */
public final class LiveImport extends Disturbance {
  private Path file = Path.of("");
  private int rowCount;

  @Override
  public void prepareCluster(BenchmarkSession session) throws IOException {
    DataSet dataSet = session.getWorkload().getDataSet();
    Keys keys = dataSet.getKeys();
    rowCount = (int) (dataSet.getTotalEdgeCount() / 10);
    file = Files.createTempFile("raftgraph-import-", ".csv");
    file.toFile().deleteOnExit();
    try (Writer output = Files.newBufferedWriter(file)) {
      output.write("id,from,to,time,amount\n");
      for (int row = 0; row < rowCount; row++) {
        // A stride that is prime spreads the edges of one account over the file.
        GeneratedEdge transfer =
            dataSet.getEdge(
                EdgeLabel.TRANSFER,
                (int) (row * 2_654_435_761L % dataSet.getEdgeCount(EdgeLabel.TRANSFER)));
        long key = keys.getEdgeKey(Workload.FIRST_IMPORTED_EDGE_ID + row);
        output.write(
            String.join(
                ",",
                keys.getEdgeFormat(EdgeLabel.TRANSFER).formatKey(key),
                keys.formatVertexKey(VertexLabel.ACCOUNT, transfer.source()),
                keys.formatVertexKey(VertexLabel.ACCOUNT, transfer.target()),
                Long.toString(DataSet.END_TIME_MS - rowCount + row),
                Keys.getAmount(key) + "\n"));
      }
    }
  }

  @Override
  void runActivity(BenchmarkSession session, PaymentRun run) {
    session.reportProgress("Importing %,d edges".formatted(rowCount));
    session.getHistory().expectImportedEdges(rowCount);
    session
        .getControl()
        .runCommand(
            "import",
            "--edges=" + file,
            "--label=imported",
            "--source=account:from",
            "--target=account:to",
            "--key=id",
            "--verbatim=id",
            "--verbatim=from",
            "--verbatim=to",
            "--timestamp=time",
            "--timestamp-unit=ms",
            "--progress-file=" + file + ".progress.json",
            "--rejects=" + file + ".rejects.jsonl");
  }

  @Override
  boolean isBackgroundWork() {
    return true;
  }
}
