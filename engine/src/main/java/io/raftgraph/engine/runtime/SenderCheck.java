package io.raftgraph.engine.runtime;

/** Stamps each batch for a peer with a generation, and judges the stamps of peers. Thread-safe. */
public interface SenderCheck {
  long getGeneration();

  /** Returns whether {@code loop} handles the messages that follow a stamp. Called on that loop. */
  boolean acceptSender(EngineLoop loop, int senderNode, long senderGeneration);

  /** Returns whether messages of {@code typeId} are handled even after a refused stamp. */
  boolean isAlwaysAccepted(int typeId);
}
