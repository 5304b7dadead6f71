package io.raftgraph.engine.shard;

import io.raftgraph.raft.Envelope;
import io.raftgraph.raft.Message;
import java.util.ArrayList;
import java.util.List;

/**
 * Delays a peer's Raft messages until its witness generation is durable on this node. A run with a
 * new witness thus counts only once no power loss can make its peers accept an earlier witness.
 * Owned by one loop.
 */
final class RaftInbox {
  /** Further messages are dropped, and Raft retransmits them. */
  private static final int MAX_DELAYED_BYTES = 1 << 20;

  private record DelayedMessage(
      Replica replica, Envelope envelope, long generation, int sizeBytes) {}

  private final PeerGenerationFile generationFile;
  private List<DelayedMessage> delayedMessages = new ArrayList<>();
  private int delayedBytes;

  RaftInbox(PeerGenerationFile generationFile) {
    this.generationFile = generationFile;
  }

  void receiveMessage(Replica replica, Envelope envelope, int sizeBytes) {
    // A term reply also carries the generations of the other members.
    if (envelope.message() instanceof Message.TermReply
        ? generationFile.areAllSaved()
        : generationFile.isSaved(envelope.senderId())) {
      replica.getRaft().receive(envelope);
    } else if (delayedBytes < MAX_DELAYED_BYTES) {
      if (delayedMessages.isEmpty()) {
        generationFile.requestSave();
      }
      delayedMessages.add(
          new DelayedMessage(replica, envelope, getSenderGeneration(envelope), sizeBytes));
      delayedBytes += sizeBytes;
    }
  }

  void onGenerationsSaved() {
    List<DelayedMessage> messages = delayedMessages;
    delayedMessages = new ArrayList<>();
    delayedBytes = 0;
    for (DelayedMessage message : messages) {
      if (!message.replica.isClosed()
          && message.generation == getSenderGeneration(message.envelope)) {
        receiveMessage(message.replica, message.envelope, message.sizeBytes);
      }
    }
  }

  private long getSenderGeneration(Envelope envelope) {
    return generationFile.getGenerations().getGeneration(envelope.senderId());
  }
}
