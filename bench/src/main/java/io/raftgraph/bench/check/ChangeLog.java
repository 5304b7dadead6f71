package io.raftgraph.bench.check;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** One received change per payment, in arrays indexed by payment number. */
final class ChangeLog {
  /** 0 if the payment has no such change. */
  int[] sequences = new int[0];

  int[] hashes = new int[0];

  /** The tick at which the change was received; 0 for an earlier run. */
  int[] receiveTicks = new int[0];

  void prepareRun(int endPayment) {
    sequences = Arrays.copyOf(sequences, endPayment);
    hashes = Arrays.copyOf(hashes, endPayment);
    receiveTicks = new int[endPayment];
  }

  /** Returns the payments with a change that {@code filter} accepts, by rising sequence. */
  int[] listPaymentsInOrder(IntPredicate filter) {
    long[] entries =
        IntStream.range(0, sequences.length)
            .parallel()
            .filter(payment -> sequences[payment] != 0 && filter.test(payment))
            .mapToLong(payment -> ((long) sequences[payment] << 32) + payment)
            .toArray();
    Arrays.parallelSort(entries);
    return Arrays.stream(entries).mapToInt(entry -> (int) entry).toArray();
  }

  void writeRow(DataOutput output, int payment) throws IOException {
    output.writeInt(sequences[payment]);
    output.writeInt(hashes[payment]);
  }

  void readRow(DataInput input, int payment) throws IOException {
    sequences[payment] = input.readInt();
    hashes[payment] = input.readInt();
  }
}
