package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.ShortRanges;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Runs two {@link ExpandOperator}s on one vertex as of the same instant: a step, and the aggregate
 * of its {@code min_share}.
 *
 * <pre>
 * record = record of the step, record of the aggregate, length of the latter:i32
 * </pre>
 */
public final class ExpandWithTotalOperator implements LocalOperator {
  private final ExpandOperator step;
  private final ExpandOperator total = new ExpandOperator();
  private final WireWriter totalRecord = new WireWriter();
  private boolean isStepComplete;
  private boolean isTotalComplete;

  /** The cost of the aggregate's first edge, until {@link #examineEdge} has returned it. */
  private int unreportedCost;

  ExpandWithTotalOperator(ExpandOperator step) {
    this.step = step;
  }

  /** Combines two outputs of {@link ExpandParameters#write}. */
  public static byte[] encodeParameters(byte[] step, byte[] total) {
    return new WireWriter()
        .writeByte(EXPAND_WITH_TOTAL)
        .writeBytes(total)
        .writeRaw(step)
        .toByteArray();
  }

  /** Returns the length of the step's record, with which {@code record} begins. */
  public static int getStepLength(Slice record) {
    int lengthOffset = record.end() - Integer.BYTES;
    return record.length() - Integer.BYTES - ShortRanges.getInt(record.array(), lengthOffset);
  }

  /** Returns the record of the aggregate, for {@link AggregateRecords}. */
  public static Slice getTotalRecord(Slice record) {
    int stepLength = getStepLength(record);
    return new Slice()
        .wrap(
            record.array(),
            record.offset() + stepLength,
            record.length() - stepLength - Integer.BYTES);
  }

  @Override
  public void configure(WireReader input) {
    WireReader totalInput = new WireReader(input.readBytes());
    totalInput.skip(1);
    total.configure(totalInput);
    input.skip(1);
    step.configure(input);
  }

  @Override
  public void beginRecord(GraphStore store, Slice item, long argument, WireWriter output) {
    step.beginRecord(store, item, argument, output);
    isStepComplete = false;
    total.beginRecord(store, item, TimeOrders.UNBOUNDED, totalRecord.clear());
    // A scan can be isolated from writes only after its first edge.
    unreportedCost = examineTotalEdge();
  }

  @Override
  public int getBeginCost() {
    return step.getBeginCost() + total.getBeginCost();
  }

  @Override
  public boolean needsSummaries() {
    return step.needsSummaries() || total.needsSummaries();
  }

  @Override
  public void extendSummaries(GraphStore store) {
    step.extendSummaries(store);
    total.extendSummaries(store);
  }

  @Override
  public int examineEdge(WireWriter output) {
    int cost = isStepComplete ? 0 : step.examineEdge(output);
    if (cost > 0) {
      return cost;
    }
    isStepComplete = true;
    if (isTotalComplete) {
      output.writeRaw(totalRecord.array(), 0, totalRecord.size()).writeInt(totalRecord.size());
      return 0;
    }
    cost = unreportedCost > 0 ? unreportedCost : examineTotalEdge();
    unreportedCost = 0;
    return cost > 0 ? cost : examineEdge(output);
  }

  @Override
  public int examineRun(long maxCount, WireWriter output) {
    return isStepComplete
        ? total.examineRun(maxCount, totalRecord)
        : step.examineRun(maxCount, output);
  }

  @Override
  public void suspend(GraphStore store) {
    step.suspend(store);
    total.suspend(store);
  }

  @Override
  public void resume() {
    step.resume();
    total.resume();
  }

  @Override
  public long getMemoryBytes() {
    return step.getMemoryBytes() + total.getMemoryBytes();
  }

  @Override
  public void closeRecord() {
    step.closeRecord();
    total.closeRecord();
  }

  private int examineTotalEdge() {
    int cost = total.examineEdge(totalRecord);
    isTotalComplete = cost == 0;
    return cost;
  }
}
