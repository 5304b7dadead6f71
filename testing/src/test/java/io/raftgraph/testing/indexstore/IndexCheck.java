package io.raftgraph.testing.indexstore;

import static io.raftgraph.graph.store.EdgeDirection.IN;
import static io.raftgraph.graph.store.EdgeDirection.OUT;

import io.raftgraph.bench.workload.RiskCheck;
import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.IndexReader;
import io.raftgraph.index.IndexedEdgeCursor;
import io.raftgraph.index.IndexedVertexCursor;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Makes the reads of a {@code production} risk check, without a planner. It does not remove
 * duplicate vertices, so it reads slightly more than the check.
 */
final class IndexCheck {
  private static final int AMOUNT = 0;
  private static final int RISK = 0;

  final WireWriter output = new WireWriter();
  long edgeCount;
  long resultSum;

  /** The time of the reads, without that of encoding the vertices that they return. */
  long graphNs;

  private final IndexReader reader;
  private final IndexedEdgeCursor edges;
  private final IndexedVertexCursor row;
  private final IndexedLabel transfer;
  private final IndexedLabel used;
  private final IndexedLabel paid;
  private final PropertyReader value = new PropertyReader();

  /** The frontiers of one traversal in turn, with the timestamps by which they were reached. */
  private final int[] vertices = new int[1 << 16];

  private final long[] arrivalsMs = new long[vertices.length];
  private final int[] results = new int[vertices.length];
  private int vertexCount;
  private int resultCount;

  IndexCheck(IndexReader reader) {
    this.reader = reader;
    edges = new IndexedEdgeCursor(reader);
    row = new IndexedVertexCursor(reader);
    transfer = reader.getLayout().findEdgeLabel(Slice.of("transfer"));
    used = reader.getLayout().findEdgeLabel(Slice.of("used"));
    paid = reader.getLayout().findEdgeLabel(Slice.of("paid"));
  }

  void runCheck(RiskCheck check, Slice cardId, Slice accountId) {
    long startNs = System.nanoTime();
    reader.begin();
    output.clear();
    resultCount = 0;
    int account = reader.findVertex(accountId);
    resultSum += row.find(account) ? 1 : 0;
    sumTransfers(account, check);
    findSharedDevices(account);
    followTransfers(account, check.searchesCycle());
    graphNs += System.nanoTime() - startNs;
    if (paid != null) {
      writePayments(reader.findVertex(cardId));
    }
    reader.prefetchKeys(results, 0, resultCount);
    for (int index = 0; index < resultCount; index++) {
      reader.writeVertexId(results[index], output);
    }
    reader.end();
  }

  private void writePayments(int card) {
    edges.open(card, paid, OUT);
    for (int count = 0; count < RiskQuery.PAYMENT_LIMIT && edges.next(); count++) {
      results[resultCount++] = edges.neighbor();
      edges.key().writeDelimited(output.writeVarint(edges.timestampMs()));
      edges.properties().writeTo(output.writeVarint(edges.version()));
    }
  }

  private void sumTransfers(int account, RiskCheck check) {
    edges.open(account, transfer, OUT, check.windowStartMs(), check.windowEndMs());
    for (int count = 0; count < RiskQuery.TOTALS_LIMIT && edges.next(); edgeCount++) {
      if (isLargeTransfer()) {
        resultSum += edges.getInteger(AMOUNT);
        count++;
      }
    }
  }

  private void findSharedDevices(int account) {
    vertexCount = 0;
    edges.open(account, used, OUT);
    for (; vertexCount < RiskQuery.DEVICE_LIMIT && edges.next(); edgeCount++) {
      vertices[vertexCount++] = edges.neighbor();
    }
    int deviceCount = vertexCount;
    reader.prefetchLists(vertices, 0, deviceCount, used, IN);
    for (int device = 0; device < deviceCount; device++) {
      edges.open(vertices[device], used, IN);
      int remainingCount = RiskQuery.DEVICE_ACCOUNT_LIMIT;
      do {
        vertexCount = deviceCount;
        for (; vertexCount - deviceCount < 2 * remainingCount && edges.next(); edgeCount++) {
          vertices[vertexCount++] = edges.neighbor();
        }
        reader.prefetchVertices(vertices, deviceCount, vertexCount);
        for (int index = deviceCount; index < vertexCount && remainingCount > 0; index++) {
          if (row.find(vertices[index])
              && row.findProperty(RISK, value)
              && value.integerValue() >= RiskQuery.MIN_RISK) {
            results[resultCount++] = vertices[index];
            remainingCount--;
          }
        }
      } while (remainingCount > 0 && vertexCount > deviceCount);
    }
  }

  private void followTransfers(int account, boolean searchesCycle) {
    vertices[0] = account;
    arrivalsMs[0] = Long.MIN_VALUE;
    vertexCount = 1;
    int start = 0;
    for (int hop = 0; hop < (searchesCycle ? RiskQuery.MAX_CYCLE_HOPS : 2); hop++) {
      int end = vertexCount;
      reader.prefetchLists(vertices, start, end, transfer, OUT);
      for (; start < end; start++) {
        long fromMs = searchesCycle ? arrivalsMs[start] + 1 : Long.MIN_VALUE;
        edges.open(vertices[start], transfer, OUT, fromMs, Long.MAX_VALUE);
        for (int count = 0; count < RiskQuery.TRANSFER_LIMIT && edges.next(); edgeCount++) {
          if (isLargeTransfer()) {
            arrivalsMs[vertexCount] = edges.timestampMs();
            vertices[vertexCount++] = edges.neighbor();
            count++;
          }
        }
      }
    }
    for (; !searchesCycle && start < vertexCount; start++) {
      results[resultCount++] = vertices[start];
    }
  }

  private boolean isLargeTransfer() {
    return edges.hasInteger(AMOUNT) && edges.getInteger(AMOUNT) >= RiskQuery.MIN_AMOUNT;
  }
}
