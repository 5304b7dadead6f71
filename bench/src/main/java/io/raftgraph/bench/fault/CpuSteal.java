package io.raftgraph.bench.fault;

import com.google.common.base.Splitter;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes a third of the time of CPUs, as other guests of a hypervisor do: in slices of 2 to 6 ms
 * that no thread of a node can preempt. Needs the permission to set a real-time priority.
 */
public final class CpuSteal {
  /** The pause is a read with a timeout, so the script ends when this process closes its input. */
  private static final String SCRIPT =
      """
      while :; do
        end=$((${EPOCHREALTIME//[.,]} + 2000 + RANDOM % 4000))
        while ((${EPOCHREALTIME//[.,]} < end)); do :; done
        printf -v pause 0.%06d $((4000 + RANDOM % 8000))
        read -t $pause || (($? > 128)) || exit 0
      done
      """;

  private CpuSteal() {}

  /** Lasts until the result is closed. {@code cpuList} has numbers that are separated by commas. */
  public static Closeable start(String cpuList) throws IOException {
    List<Process> processes = new ArrayList<>();
    for (String cpu : Splitter.on(',').split(cpuList)) {
      processes.add(
          new ProcessBuilder("taskset", "-c", cpu, "chrt", "--fifo", "1", "bash", "-c", SCRIPT)
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start());
    }
    return () -> {
      boolean wereRunning = processes.stream().allMatch(Process::isAlive);
      processes.forEach(Process::destroyForcibly);
      if (!wereRunning) {
        throw new IOException("a real-time process on the CPUs " + cpuList + " exited early");
      }
    };
  }
}
