package io.raftgraph.bench.operations;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import io.raftgraph.bench.cluster.BenchmarkSchema;
import io.raftgraph.bench.payments.BenchmarkSession;
import io.raftgraph.client.RaftGraphClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Measures each of the {@link CheckShapes} at saturation, first without and then with a traversal
 * index. The data does not change, so both must give the same answers.
 */
public final class ShapesBenchmark {
  private static final int COMPARED_COUNT = 500;

  /** These fields describe an execution and not its answer. */
  private static final Set<String> EXECUTION_FIELDS =
      Set.of("shards", "edges_examined", "answered_by_index");

  /** One shape. {@code indexPercent} and {@code differentCount} are of the compared answers. */
  public record Result(
      String shape,
      SaturationBenchmark.Result shards,
      SaturationBenchmark.Result index,
      double indexPercent,
      long differentCount) {}

  private record Measurement(SaturationBenchmark.Result load, List<Message> answers) {}

  private final BenchmarkSession session;
  private final int concurrency;
  private final Duration duration;

  /** Keeps {@code concurrency} requests in flight, for {@code duration} per shape and schema. */
  public ShapesBenchmark(BenchmarkSession session, int concurrency, Duration duration) {
    this.session = session;
    this.concurrency = concurrency;
    this.duration = duration;
  }

  public List<Result> run() throws IOException, InterruptedException {
    session.loadDataSet(BenchmarkSchema.TYPES);
    Map<String, Measurement> onShards = measureShapes();
    session.reportProgress("Building the traversal index");
    session.applySchema(session.getOptions().schema());
    Map<String, Measurement> onIndex = measureShapes();
    return onShards.keySet().stream()
        .map(
            name ->
                compareMeasurements(
                    name, requireNonNull(onShards.get(name)), requireNonNull(onIndex.get(name))))
        .toList();
  }

  public static String formatResults(List<Result> results) {
    StringBuilder table =
        new StringBuilder(
            "                        on shards        with the index\nshape                   reads/s  CPU us   reads/s  CPU us  indexed  different");
    for (Result result : results) {
      table.append(
          "%n%-22s %8.0f %7.1f %9.0f %7.1f %7.0f%% %10d"
              .formatted(
                  result.shape,
                  result.shards.paymentsPerSecond(),
                  result.shards.serverCpuUs(),
                  result.index.paymentsPerSecond(),
                  result.index.serverCpuUs(),
                  result.indexPercent,
                  result.differentCount));
    }
    return table.toString();
  }

  private Map<String, Measurement> measureShapes() throws IOException, InterruptedException {
    session.getCpuPlan().pinGenerator();
    Map<String, IntFunction<Message>> shapes = new CheckShapes(session.getWorkload()).listShapes();
    List<IntFunction<Message>> all = List.copyOf(shapes.values());
    Map<String, Measurement> measurements = new LinkedHashMap<>();
    try (SaturationBenchmark benchmark = new SaturationBenchmark(session, concurrency)) {
      benchmark.measureOperation(
          ClientInterfaces.Kind.JAVA,
          "warm-up",
          payment -> List.of(all.get(payment % all.size()).apply(payment)),
          duration.multipliedBy(4));
      for (Map.Entry<String, IntFunction<Message>> shape : shapes.entrySet()) {
        SaturationBenchmark.Result load =
            benchmark.measureOperation(
                ClientInterfaces.Kind.JAVA,
                shape.getKey(),
                payment -> List.of(shape.getValue().apply(payment)),
                duration);
        RaftGraphClient client = session.getRequestClients().getFirst();
        List<CompletableFuture<? extends Message>> answers = new ArrayList<>();
        for (int payment = 0; payment < COMPARED_COUNT; payment++) {
          answers.add(SaturationBenchmark.sendAsync(client, shape.getValue().apply(payment)));
        }
        measurements.put(
            shape.getKey(),
            new Measurement(load, answers.stream().<Message>map(CompletableFuture::join).toList()));
      }
    }
    return measurements;
  }

  private static Result compareMeasurements(String name, Measurement shards, Measurement index) {
    long indexedCount =
        index.answers.stream()
            .filter(
                answer ->
                    (boolean)
                        answer.getField(
                            answer.getDescriptorForType().findFieldByName("answered_by_index")))
            .count();
    long differentCount =
        IntStream.range(0, COMPARED_COUNT)
            .filter(
                i ->
                    !removeExecutionFields(shards.answers.get(i))
                        .equals(removeExecutionFields(index.answers.get(i))))
            .count();
    return new Result(
        name, shards.load, index.load, 100.0 * indexedCount / COMPARED_COUNT, differentCount);
  }

  private static Message removeExecutionFields(Message answer) {
    Message.Builder builder = answer.toBuilder();
    answer.getDescriptorForType().getFields().stream()
        .filter(field -> EXECUTION_FIELDS.contains(field.getName()))
        .forEach(builder::clearField);
    return builder.build();
  }
}
