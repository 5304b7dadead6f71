package io.raftgraph.cypher.execution;

/** A sink that passes rows on without waiting for the end of its input. */
abstract class StreamingSink implements Sink {
  final Sink downstream;

  StreamingSink(Sink downstream) {
    this.downstream = downstream;
  }

  @Override
  public boolean needsRows(int group) {
    return downstream.needsRows(group);
  }

  @Override
  public void flush() {
    downstream.flush();
  }

  @Override
  public void finish() {
    downstream.finish();
  }
}
