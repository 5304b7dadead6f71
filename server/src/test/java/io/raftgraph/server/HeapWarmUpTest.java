package io.raftgraph.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class HeapWarmUpTest {
  /** The program of the JVM that the test starts. */
  static final class ChildProcess {
    private ChildProcess() {}

    public static void main(String[] arguments) throws IOException {
      try (FileChannel heap = FileChannel.open(HeapWarmUp.findHeapFile())) {
        var mapping = heap.map(FileChannel.MapMode.READ_ONLY, 0, 48 << 20);
        System.out.println("resident before: " + mapping.isLoaded());
        HeapWarmUp.growHeap(() -> false);
        System.out.println("resident after: " + mapping.isLoaded());
      }
      System.out.println("allocated: " + (Runtime.getRuntime().totalMemory() >= 48 << 20));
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
