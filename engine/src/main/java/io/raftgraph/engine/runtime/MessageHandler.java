package io.raftgraph.engine.runtime;

import io.raftgraph.protocol.wire.WireReader;

/** Handles one-way messages of one type, which may be lost, duplicated or reordered. */
@FunctionalInterface
public interface MessageHandler {
  /**
   * Handles one message.
   *
   * @param shard the addressed shard; negative if the message was addressed to a loop
   * @param body valid only during this call
   */
  void onMessage(int senderNode, int senderLoop, int shard, WireReader body);
}
