package io.raftgraph.bench.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** The time of all CPUs since boot, and the part of it that the hypervisor withheld. */
public record CpuTimes(long totalTicks, long stealTicks) {
  /** The columns of {@code /proc/stat} up to steal. The later ones are parts of earlier ones. */
  private static final int COLUMN_COUNT = 8;

  private static final Path FILE = Path.of("/proc/stat");

  /** Returns zeros on a system other than Linux. */
  public static CpuTimes readTimes() {
    if (Files.notExists(FILE)) {
      return new CpuTimes(0, 0);
    }
    String line;
    try {
      line = Files.readAllLines(FILE).getFirst();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    long[] ticks =
        Arrays.stream(line.split(" +", -1))
            .skip(1)
            .limit(COLUMN_COUNT)
            .mapToLong(Long::parseLong)
            .toArray();
    return new CpuTimes(Arrays.stream(ticks).sum(), ticks[COLUMN_COUNT - 1]);
  }

  public double getStealPercentSince(CpuTimes start) {
    return 100.0 * (stealTicks - start.stealTicks) / Math.max(1, totalTicks - start.totalTicks);
  }
}
