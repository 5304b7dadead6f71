package io.raftgraph.engine.runtime;

import io.raftgraph.protocol.wire.WireWriter;

/**
 * The messages that one loop has for one destination.
 *
 * <p>A message is the length of its body (4 bytes), a header (4 bytes: type id, sender's loop, and
 * 16 bits of address), and its body. An address is a shard, or the complement of a loop index.
 */
final class MessageBatch {
  static final int PREFIX_BYTES = 2 * Integer.BYTES;

  /** A batch that reaches this size is sent before the cycle ends. One message may exceed it. */
  static final int TARGET_BYTES = 1 << 20;

  private static final int MAX_RETAINED_BYTES = 4 << 20;

  /** The destination of a batch for the network; the sender of a batch for a local loop. */
  final int nodeId;

  /** The destination loop, or -1 for the network. */
  final int loopIndex;

  final boolean isBulk;

  private WireWriter writer = new WireWriter();
  private int openMessageOffset = -1;

  MessageBatch(int nodeId, int loopIndex, boolean isBulk) {
    this.nodeId = nodeId;
    this.loopIndex = loopIndex;
    this.isBulk = isBulk;
  }

  static int encodeHeader(int typeId, int senderLoop, int address) {
    return typeId | (senderLoop << 8) | (address << 16);
  }

  static int getTypeId(int header) {
    return header & 0xFF;
  }

  static int getSenderLoop(int header) {
    return (header >>> 8) & 0xFF;
  }

  static int getAddress(int header) {
    return header >> 16;
  }

  int size() {
    return writer.size();
  }

  WireWriter beginMessage(int header) {
    openMessageOffset = completeBatch().reserve(PREFIX_BYTES);
    writer.setInt(openMessageOffset + Integer.BYTES, header);
    return writer;
  }

  /** Completes the last message and returns the batch's bytes. */
  WireWriter completeBatch() {
    if (openMessageOffset >= 0) {
      writer.setInt(openMessageOffset, writer.size() - openMessageOffset - PREFIX_BYTES);
      openMessageOffset = -1;
    }
    return writer;
  }

  byte[] takeBytes() {
    byte[] bytes = completeBatch().toByteArray();
    clear();
    return bytes;
  }

  void clear() {
    writer = writer.array().length > MAX_RETAINED_BYTES ? new WireWriter() : writer.clear();
  }
}
