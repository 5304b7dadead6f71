package io.raftgraph.engine.query;

import io.raftgraph.protocol.wire.WireWriter;
import java.util.*;
import java.util.function.Consumer;

/** Replaces the real class on the class path, and answers from {@link CannedShards}. */
final class Scatter {
  static final int SHARD_OF_ITEM = -1;
  static final ArrayDeque<Scatter> QUEUE = new ArrayDeque<>();
  static final WireWriter REPLY = new WireWriter();

  final class Partition {}

  final QueryExecution execution;
  final SliceTable items;
  final byte[] parameters;
  final Consumer<Records> onComplete;
  long[] hashes;

  Scatter(
      QueryExecution execution,
      SliceTable items,
      boolean hasArguments,
      byte[] parameters,
      Consumer<Records> onComplete) {
    this.execution = execution;
    this.items = items;
    this.parameters = parameters;
    this.onComplete = onComplete;
  }

  void start(int shard) {
    hashes = new long[items.size()];
    for (int item = 0; item < hashes.length; item++)
      hashes[item] = CannedShards.sendItem(items.get(item));
    QUEUE.add(this);
  }

  static void answerHop(int hop) {
    for (int count = QUEUE.size(); count > 0; count--) {
      Scatter scatter = QUEUE.remove();
      REPLY.clear();
      for (long hash : scatter.hashes) REPLY.writeRaw(CannedShards.getRecord(hop, hash));
      byte[] reply = REPLY.toByteArray();
      Records records = new Records(scatter.hashes.length);
      for (int item = 0, offset = 0; item < scatter.hashes.length; item++) {
        int length = CannedShards.getRecord(hop, scatter.hashes[item]).length;
        records.set(item, reply, offset, length, scatter.execution.getBudget());
        offset += length;
      }
      scatter.execution.run(scatter.onComplete, records);
    }
  }
}
