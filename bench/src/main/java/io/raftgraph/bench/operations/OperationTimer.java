package io.raftgraph.bench.operations;

import com.google.protobuf.Message;
import io.raftgraph.bench.load.LatencySummary;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Times operations through each interface, with one request in flight. */
public final class OperationTimer {
  /** {@code error} is the failure that ended the measurement, whose own latency is included. */
  public record Timing(
      String operation,
      ClientInterfaces.Kind client,
      LatencySummary latency,
      @Nullable String error) {}

  private final List<ClientInterfaces.Kind> kinds;
  private final Duration duration;
  private final Consumer<String> progress;
  private final List<Timing> timings = new ArrayList<>();
  private int requestCount;

  /** {@code duration} is the time for one operation through one of {@code kinds}. */
  public OperationTimer(
      List<ClientInterfaces.Kind> kinds, Duration duration, Consumer<String> progress) {
    this.kinds = kinds;
    this.duration = duration;
    this.progress = progress;
  }

  public List<Timing> getTimings() {
    return timings;
  }

  public void timeOperations(
      ClientInterfaces interfaces, Map<String, IntFunction<Message>> operations)
      throws InterruptedException {
    for (Map.Entry<String, IntFunction<Message>> operation : operations.entrySet()) {
      for (ClientInterfaces.Kind kind : kinds) {
        if (kind != ClientInterfaces.Kind.CLI) {
          // Warms up the JIT compilers. A CLI process is always cold.
          timeOperation(interfaces, kind, operation);
        }
        Timing timing = timeOperation(interfaces, kind, operation);
        timings.add(timing);
        if (timing.error() != null) {
          progress.accept(timing.operation() + " through " + kind + " failed: " + timing.error());
        }
      }
    }
  }

  private Timing timeOperation(
      ClientInterfaces interfaces,
      ClientInterfaces.Kind kind,
      Map.Entry<String, IntFunction<Message>> operation)
      throws InterruptedException {
    Histogram latencies = new Histogram(2);
    String error = null;
    long endNs = System.nanoTime() + duration.toNanos();
    do {
      Message request = operation.getValue().apply(requestCount++);
      long startNs = System.nanoTime();
      try {
        interfaces.sendRequest(kind, request);
      } catch (IOException | RuntimeException failure) {
        error = failure.toString();
      }
      latencies.recordValue((System.nanoTime() - startNs) / 1000);
    } while (error == null && System.nanoTime() < endNs);
    return new Timing(operation.getKey(), kind, LatencySummary.fromMicroseconds(latencies), error);
  }

  public String formatTable() {
    StringBuilder table = new StringBuilder("p50 ms (! failed)");
    kinds.forEach(kind -> table.append("%9s ".formatted(kind)));
    for (Timing timing : timings) {
      if (timing.client() == kinds.getFirst()) {
        table.append("%n%-17s".formatted(timing.operation()));
      }
      table.append(
          "%9.2f%s".formatted(timing.latency().p50Ms(), timing.error() == null ? " " : "!"));
    }
    return table.toString();
  }
}
