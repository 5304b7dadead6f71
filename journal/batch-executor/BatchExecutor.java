package io.raftgraph.engine.query;

import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.graph.store.*;
import io.raftgraph.graph.traversal.GetVertexOperator;
import io.raftgraph.protocol.wire.WireWriter;

/** Runs a batch of two-hop traversals hop by hop, with no allocation, budget, deadline or retry. */
final class BatchExecutor {
  final SliceTable distinct = new SliceTable(0);
  final WireWriter replies = new WireWriter(),
      candidates = new WireWriter(),
      response = new WireWriter();
  final Slice view = new Slice(), record = new Slice();
  final int[] itemEnds = new int[1024], recordEnds = new int[1 << 16];
  long[] hashes = new long[1 << 16], nextHashes = new long[1 << 16];
  int requestCount;

  void addRequest(byte[] request) {
    hashes[requestCount] = CannedShards.sendItem(Varints.wrapDelimited(request, 1, view));
    itemEnds[requestCount] = ++requestCount;
  }

  void answerHop(int hop, boolean isLast, RequestContext context) {
    int item = 0, nextCount = 0, candidateOffset = 0;
    if (hop < 2) candidates.clear();
    for (int request = 0; request < requestCount; request++) {
      int firstItem = item;
      replies.clear();
      for (; item < itemEnds[request]; item++)
        recordEnds[item - firstItem + 1] =
            replies.writeRaw(CannedShards.getRecord(hop, hashes[item])).size();
      response.clear();
      if (hop == 2) {
        candidateOffset = writeAccepted(item - firstItem, candidateOffset);
      } else {
        distinct.clear();
        for (int index = 0; index < item - firstItem; index++)
          distinct.addNeighbors(
              replies.array(), recordEnds[index] + 1, recordEnds[index + 1], 1, null);
        if (isLast) distinct.writeVertexFields(0, distinct.size(), response);
        for (int index = 0; !isLast && index < distinct.size(); index++) {
          nextHashes[nextCount++] = CannedShards.sendItem(distinct.get(index));
          if (hop == 1) distinct.get(index).writeDelimited(candidates);
        }
        itemEnds[request] = nextCount;
      }
      if (isLast) context.respond(response.array(), 0, response.size());
    }
    long[] oldHashes = hashes;
    hashes = nextHashes;
    nextHashes = oldHashes;
    if (isLast) requestCount = 0;
  }

  private int writeAccepted(int count, int offset) {
    for (int index = 0; index < count; index++) {
      offset = Varints.wrapDelimited(candidates.array(), offset, view).end();
      if (recordEnds[index] < recordEnds[index + 1]) {
        int start = response.beginDelimitedField(1);
        view.writeTo(response);
        GetVertexOperator.writeVertexDetails(
            record.wrap(
                replies.array(), recordEnds[index], recordEnds[index + 1] - recordEnds[index]),
            response);
        response.endDelimited(start);
      }
    }
    return offset;
  }
}
