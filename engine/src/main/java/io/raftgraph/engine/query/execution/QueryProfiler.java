package io.raftgraph.engine.query.execution;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.protocol.v1.QueryProfile;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Measures the steps of a request that has {@code profile} set. A step lasts until the next begins.
 */
public final class QueryProfiler {
  /** The request's totals at the beginning of a step, or at its end. */
  private record Sample(long timeNs, int vertexCount, long edgeCount, long messageCount) {}

  private final EngineLoop loop;
  private final List<Sample> samples = new ArrayList<>();

  public QueryProfiler(EngineLoop loop) {
    this.loop = loop;
  }

  public void addSample(int vertexCount, long edgeCount, long messageCount) {
    loop.refreshClock();
    samples.add(new Sample(loop.getNowNs(), vertexCount, edgeCount, messageCount));
  }

  void addSamples(QueryProfiler earlierSteps) {
    samples.addAll(earlierSteps.samples);
  }

  QueryProfile createProfile() {
    QueryProfile.Builder profile =
        QueryProfile.newBuilder().setTimeUs(getElapsedUs(samples.getFirst(), samples.getLast()));
    for (int index = 0; index + 1 < samples.size(); index++) {
      Sample start = samples.get(index);
      Sample end = samples.get(index + 1);
      profile
          .addStepsBuilder()
          .setTimeUs(getElapsedUs(start, end))
          .setVerticesExpanded(start.vertexCount())
          .setEdgesExamined(end.edgeCount() - start.edgeCount())
          .setMessages(end.messageCount() - start.messageCount());
    }
    return profile.build();
  }

  private static long getElapsedUs(Sample start, Sample end) {
    return TimeUnit.NANOSECONDS.toMicros(end.timeNs() - start.timeNs());
  }
}
