package io.raftgraph.bench.check;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/** Counts violations and keeps the first descriptions. Thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLES = 10;

  private final AtomicLong count = new AtomicLong();
  private final List<String> examples = new CopyOnWriteArrayList<>();

  public void addViolation(String description) {
    if (count.incrementAndGet() <= MAX_EXAMPLES) {
      examples.add(description);
    }
  }

  public long getCount() {
    return count.get();
  }

  public List<String> getExamples() {
    return List.copyOf(examples);
  }
}
