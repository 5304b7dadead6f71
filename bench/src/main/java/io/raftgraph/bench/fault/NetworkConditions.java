package io.raftgraph.bench.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** The network of this process, which follows the content of its fault file. */
final class NetworkConditions {
  static final String DELAY = "delay";
  static final String BANDWIDTH = "bandwidth";

  private static final long DELAY_NS = TimeUnit.MILLISECONDS.toNanos(60);
  private static final long POLL_INTERVAL_MS = 50;

  final EmulatedLink outbound = new EmulatedLink();
  final EmulatedLink inbound = new EmulatedLink();
  private String fault = "";

  private NetworkConditions() {}

  static Path getFaultFile(Path clusterDirectory, long pid) {
    return clusterDirectory.resolve("network-fault-" + pid);
  }

  static NetworkConditions startPolling(Path clusterDirectory) {
    NetworkConditions conditions = new NetworkConditions();
    Thread.ofPlatform()
        .name("network-fault")
        .daemon()
        .start(
            () ->
                conditions.pollFile(getFaultFile(clusterDirectory, ProcessHandle.current().pid())));
    return conditions;
  }

  private void pollFile(Path file) {
    try {
      Files.writeString(file, "");
      while (true) {
        outbound.sampleRate();
        inbound.sampleRate();
        String newFault = Files.readString(file);
        if (!newFault.equals(fault)) {
          fault = newFault;
          outbound.setConditions(fault.equals(DELAY) ? DELAY_NS : 0, fault.equals(BANDWIDTH));
          inbound.setConditions(0, fault.equals(BANDWIDTH));
        }
        Thread.sleep(POLL_INTERVAL_MS);
      }
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("cannot poll " + file, e);
    }
  }
}
