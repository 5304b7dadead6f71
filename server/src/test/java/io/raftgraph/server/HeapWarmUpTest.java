package io.raftgraph.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class HeapWarmUpTest {
  /** The program of the JVM that the test starts. */
  static final class ChildProcess {
    private static final int PAGE_BYTES = 4096;

    private ChildProcess() {}

    public static void main(String[] arguments) throws IOException {
      try (FileChannel heap = FileChannel.open(HeapWarmUp.findHeapFile())) {
        var mapping = heap.map(FileChannel.MapMode.READ_ONLY, 0, 48 << 20);
        System.out.println("resident before: " + isMostlyResident(mapping));
        HeapWarmUp.growHeap(() -> false);
        System.out.println("resident after: " + isMostlyResident(mapping));
      }
      System.out.println("allocated: " + (Runtime.getRuntime().totalMemory() >= 48 << 20));
    }

    /** The touched pages are clean, so the kernel may reclaim some of them at any time. */
    private static boolean isMostlyResident(MappedByteBuffer mapping) {
      int pageCount = mapping.capacity() / PAGE_BYTES;
      long residentCount =
          IntStream.range(0, pageCount)
              .filter(page -> mapping.slice(page * PAGE_BYTES, PAGE_BYTES).isLoaded())
              .count();
      System.out.println("resident pages: " + residentCount + " of " + pageCount);
      return residentCount > 0.8 * pageCount;
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void heapBecomesResidentWithoutBeingAllocated() throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseZGC",
                "-XX:+AlwaysPreTouch",
                "-Xms8m",
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                ChildProcess.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("resident before: false", "resident after: true", "allocated: false");
  }
}
