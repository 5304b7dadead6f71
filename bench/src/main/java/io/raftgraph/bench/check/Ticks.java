package io.raftgraph.bench.check;

/** The unit of the times that the checker stores. */
public final class Ticks {
  public static final int PER_MS = 100;

  private Ticks() {}
}
