package io.raftgraph.raft;

/**
 * A message with the header that all messages share. It may be lost, duplicated or reordered.
 *
 * @param receiverIncarnation the receiver's incarnation as the sender knows it, or 0
 * @param term the sender's term
 */
public record Envelope(
    int senderId, long senderIncarnation, long receiverIncarnation, long term, Message message) {}
