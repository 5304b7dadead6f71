package io.raftgraph.engine.runtime;

/**
 * The type of a message or a call between nodes.
 *
 * @param id part of the peer protocol. Each package has a range: runtime 1-9, shard 10-29, metadata
 *     30-49, write and mirror 50-79, query 80-99, stream 100-119, repair 120-149, others 150-255
 * @param isBulk whether it uses the connection for file transfers; for a call, so does its reply
 * @param triggersProbe whether sending it makes {@link PeerProber} check the receiver
 */
public record MessageType(int id, boolean isBulk, boolean triggersProbe) {
  /**
   * The request of a {@link ShardCall}. Unlike any other message, it must not be delivered twice.
   */
  public static final MessageType CALL = new MessageType(1);

  static final MessageType BULK_CALL = new MessageType(CALL.id, true);
  static final MessageType REPLY = createUnprobed(2);
  static final MessageType BULK_REPLY = new MessageType(REPLY.id, true);

  /** The only message that is handled although its sender runs another recovery plan. */
  public static final MessageType PLAN_NOTICE = createUnprobed(150);

  static final MessageType PROBE = createUnprobed(3);
  static final MessageType PROBE_REPLY = createUnprobed(4);

  public MessageType(int id) {
    this(id, false);
  }

  public MessageType(int id, boolean isBulk) {
    this(id, isBulk, true);
  }

  /** Returns a type whose sender does not depend on the health of the receiver. */
  public static MessageType createUnprobed(int id) {
    return new MessageType(id, false, false);
  }
}
