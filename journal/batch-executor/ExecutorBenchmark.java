package io.raftgraph.engine.query;

import io.raftgraph.engine.runtime.*;
import io.raftgraph.protocol.v1.*;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.lang.management.ManagementFactory;
import java.util.*;

/** Times the coordinator's operators against {@link BatchExecutor}, 32 requests at a time. */
public final class ExecutorBenchmark implements RequestContext {
  static final long[] OTHER_WORK = new long[1 << 17];
  long responseBytes;

  public String getPrincipal() {
    return "";
  }

  public boolean isCancelled() {
    return false;
  }

  public void respond(byte[] bytes, int offset, int length) {
    responseBytes += length;
  }

  public void fail(ErrorDetail error) {
    throw new IllegalStateException(error.toString());
  }

  static byte[] createRequest(VertexId start, long variation, boolean filtersVertices) {
    Step.Builder step =
        Step.newBuilder()
            .addLabels("transfer")
            .setLimit(10)
            .setFromMs(1_800_000_000_000L + variation)
            .setToMs(1_900_000_000_000L + variation);
    step.getEdgeFilterBuilder().setProperty("amount").getGteBuilder().setIntegerValue(variation);
    TraverseRequest.Builder request = TraverseRequest.newBuilder().addStart(start).addSteps(step);
    if (filtersVertices) {
      step.getVertexFilterBuilder().setProperty("risk").getGteBuilder().setIntegerValue(variation);
      request.addVertexProperties("risk");
    }
    return request.addSteps(step).build().toByteArray();
  }

  public static void main(String[] arguments) {
    Endpoints endpoints =
        new BlockingCluster(1, Map.of()).getReplica(1, 0).getLoop().getEndpoints();
    Endpoints.Decoder decoder =
        (bytes, offset, length) -> {
          try {
            return TraverseRequest.parser().parseFrom(bytes, offset, length);
          } catch (Exception e) {
            throw new IllegalStateException(e);
          }
        };
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    BatchExecutor batch = new BatchExecutor();
    VertexId[] starts = new VertexId[4096];
    Arrays.setAll(starts, _ -> CannedShards.createId());
    Map<String, List<Long>> times = new TreeMap<>();
    Map<String, String> sizes = new TreeMap<>();
    for (int round = 0; round < 60; round++) {
      for (int hopCount = 2; hopCount <= 3; hopCount++) {
        for (String mode : List.of("batch", "same values", "own values")) {
          byte[][] requests = new byte[starts.length][];
          for (int index = 0; index < starts.length; index++)
            requests[index] =
                createRequest(starts[index], mode.equals("own values") ? index : 0, hopCount == 3);
          ExecutorBenchmark context = new ExecutorBenchmark();
          long elapsedNs = 0, oldAllocatedBytes = threads.getCurrentThreadAllocatedBytes();
          for (int first = 0; first < requests.length; first += 32) {
            for (int hop = -1; hop < hopCount; hop++) {
              for (int index = 0; index < OTHER_WORK.length; index += 8) OTHER_WORK[index]++;
              long startNs = System.nanoTime();
              for (int index = first; hop < 0 && index < first + 32; index++) {
                if (mode.equals("batch")) batch.addRequest(requests[index]);
                else
                  endpoints.handleEncoded(
                      TraverseRequest.class,
                      requests[index],
                      0,
                      requests[index].length,
                      decoder,
                      context);
              }
              if (hop >= 0 && mode.equals("batch"))
                batch.answerHop(hop, hop == hopCount - 1, context);
              else if (hop >= 0) Scatter.answerHop(hop);
              elapsedNs += System.nanoTime() - startNs;
            }
          }
          String name = (hopCount == 2 ? "plain, " : "vertex_filter, ") + mode;
          if (round >= 30)
            times.computeIfAbsent(name, _ -> new ArrayList<>()).add(elapsedNs / requests.length);
          sizes.put(
              name,
              (threads.getCurrentThreadAllocatedBytes() - oldAllocatedBytes) / requests.length
                  + " B allocated, response "
                  + context.responseBytes / requests.length);
        }
      }
    }
    times.forEach(
        (name, values) -> {
          Collections.sort(values);
          System.out.printf(
              "%-28s ns min %d, median %d, max %d; %s%n",
              name,
              values.getFirst(),
              values.get(values.size() / 2),
              values.getLast(),
              sizes.get(name));
        });
  }
}
