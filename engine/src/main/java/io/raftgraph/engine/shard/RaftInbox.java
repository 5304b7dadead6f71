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
    if (isDeliverable(replica, envelope)) {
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

  private boolean isDeliverable(Replica replica, Envelope envelope) {
    return switch (envelope.message()) {
      // A term reply also carries the generations of the other members.
      case Message.TermReply _ -> generationFile.areAllSaved();
      // A recovery needs every voter's reply, so one stalled disk must not block it. The sender's
      // votes and acknowledgements still count only on a node that has saved its generation, and
      // if this node loses power, it learns the generation from that node before it votes.
      case Message.TermQuery _, Message.Hello _
          when !replica.isLeader() && generationFile.isSaveOverdue(replica.getLoop().getNowNs()) ->
          true;
      default -> generationFile.isSaved(envelope.senderId());
    };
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
