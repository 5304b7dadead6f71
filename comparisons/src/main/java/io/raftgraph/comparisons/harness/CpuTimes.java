package io.raftgraph.comparisons.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** The time of all CPUs since boot, and the part of it that the hypervisor withheld. */
record CpuTimes(long totalTicks, long stealTicks) {
  /** The columns of {@code /proc/stat} up to steal. The later ones are parts of earlier ones. */
  private static final int COLUMN_COUNT = 8;

  static CpuTimes readTimes() throws IOException {
    String line = Files.readAllLines(Path.of("/proc/stat")).getFirst();
    long[] ticks =
        Arrays.stream(line.split(" +", -1))
            .skip(1)
            .limit(COLUMN_COUNT)
            .mapToLong(Long::parseLong)
            .toArray();
    return new CpuTimes(Arrays.stream(ticks).sum(), ticks[COLUMN_COUNT - 1]);
  }

  double getStealPercentSince(CpuTimes start) {
    return 100.0 * (stealTicks - start.stealTicks) / Math.max(1, totalTicks - start.totalTicks);
  }
}
