package io.raftgraph.engine.shard;

import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.Entry;
import io.raftgraph.raft.Envelope;
import io.raftgraph.raft.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntToLongFunction;

/**
 * The wire format of Raft messages: sender, incarnations, term, a type byte and the type's fields
 * in declaration order. A changed layout takes a new type. A term reply ends with the witness
 * generations that a rebooted peer has forgotten; see {@link WitnessCheck}.
 */
public final class RaftMessageCodec {
  private static final int HELLO = 1;
  private static final int VOTE_REQUEST = 2;
  private static final int VOTE_REPLY = 3;
  private static final int APPEND_REPLY = 5;
  private static final int REPAIR_REQUEST = 6;
  private static final int READ_INDEX_REQUEST = 7;
  private static final int READ_INDEX_REPLY = 8;
  private static final int TERM_QUERY = 9;
  private static final int TERM_REPLY = 10;
  private static final int TIMEOUT_NOW = 11;
  private static final int APPEND = 12;

  private static final Message.AppendStatus[] APPEND_STATUSES = Message.AppendStatus.values();

  private final IntToLongFunction getGeneration;
  private final BiConsumer<Integer, Long> recordGeneration;

  /** Both arguments access the witness generations by node id. */
  public RaftMessageCodec(
      IntToLongFunction getGeneration, BiConsumer<Integer, Long> recordGeneration) {
    this.getGeneration = getGeneration;
    this.recordGeneration = recordGeneration;
  }

  /** A term reply carries the generations of the members of {@code configuration}. */
  public void encode(Envelope envelope, Configuration configuration, WireWriter writer) {
    writer
        .writeVarint(envelope.senderId())
        .writeLong(envelope.senderIncarnation())
        .writeLong(envelope.receiverIncarnation())
        .writeVarint(envelope.term());
    switch (envelope.message()) {
      case Message.Append append -> encodeAppend(append, writer.writeByte(APPEND));
      case Message.AppendReply reply ->
          writer
              .writeByte(APPEND_REPLY)
              .writeVarint(reply.generation())
              .writeByte(reply.status().ordinal())
              .writeVarint(reply.matchIndex())
              .writeVarint(reply.retryIndex())
              .writeBoolean(reply.current())
              .writeVarint(reply.readRound())
              .writeLong(reply.sentTimeNs());
      case Message.ReadIndexRequest request ->
          writer
              .writeByte(READ_INDEX_REQUEST)
              .writeVarint(request.round())
              .writeLong(request.sentTimeNs())
              .writeBoolean(request.current());
      case Message.ReadIndexReply reply ->
          writer
              .writeByte(READ_INDEX_REPLY)
              .writeVarint(reply.round())
              .writeLong(reply.echoedTimeNs())
              .writeVarint(reply.index());
      case Message.VoteRequest request ->
          writer
              .writeByte(VOTE_REQUEST)
              .writeBoolean(request.preVote())
              .writeVarint(request.lastIndex())
              .writeVarint(request.lastTerm());
      case Message.VoteReply reply ->
          writer
              .writeByte(VOTE_REPLY)
              .writeBoolean(reply.preVote())
              .writeVarint(reply.requestTerm())
              .writeBoolean(reply.granted())
              .writeBoolean(reply.current())
              .writeBoolean(reply.joining());
      case Message.RepairRequest request ->
          writer
              .writeByte(REPAIR_REQUEST)
              .writeVarint(request.generation())
              .writeVarint(request.commitIndex())
              .writeBytes(request.configuration().encode());
      case Message.TermReply reply -> {
        writer
            .writeByte(TERM_REPLY)
            .writeBytes(reply.committed().encode())
            .writeBytes(reply.latest().encode());
        for (int nodeId : configuration.members()) {
          writer.writeVarint(nodeId).writeLong(getGeneration.applyAsLong(nodeId));
        }
      }
      case Message.TermQuery _ -> writer.writeByte(TERM_QUERY);
      case Message.TimeoutNow _ -> writer.writeByte(TIMEOUT_NOW);
      case Message.Hello _ -> writer.writeByte(HELLO);
    }
  }

  /**
   * Reverses {@link #encode}, or throws {@link MalformedDataException}. Payloads are copied, and
   * witness generations are recorded.
   */
  public Envelope decode(WireReader reader) {
    return new Envelope(
        reader.readVarint32(),
        reader.readLong(),
        reader.readLong(),
        reader.readVarint(),
        decodeMessage(reader));
  }

  private Message decodeMessage(WireReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case APPEND -> decodeAppend(reader);
      case APPEND_REPLY ->
          new Message.AppendReply(
              reader.readVarint32(),
              decodeStatus(reader),
              reader.readVarint(),
              reader.readVarint(),
              reader.readBoolean(),
              reader.readVarint(),
              reader.readLong());
      case READ_INDEX_REQUEST ->
          new Message.ReadIndexRequest(
              reader.readVarint(), reader.readLong(), reader.readBoolean());
      case READ_INDEX_REPLY ->
          new Message.ReadIndexReply(reader.readVarint(), reader.readLong(), reader.readVarint());
      case VOTE_REQUEST ->
          new Message.VoteRequest(reader.readBoolean(), reader.readVarint(), reader.readVarint());
      case VOTE_REPLY ->
          new Message.VoteReply(
              reader.readBoolean(),
              reader.readVarint(),
              reader.readBoolean(),
              reader.readBoolean(),
              reader.readBoolean());
      case REPAIR_REQUEST ->
          new Message.RepairRequest(
              reader.readVarint32(), reader.readVarint(), decodeConfiguration(reader));
      case TERM_REPLY -> decodeTermReply(reader);
      case TERM_QUERY -> new Message.TermQuery();
      case TIMEOUT_NOW -> new Message.TimeoutNow();
      case HELLO -> new Message.Hello();
      default -> throw new MalformedDataException("unknown Raft message type " + type);
    };
  }

  private Message.TermReply decodeTermReply(WireReader reader) {
    var reply = new Message.TermReply(decodeConfiguration(reader), decodeConfiguration(reader));
    while (reader.hasRemaining()) {
      recordGeneration.accept(reader.readVarint32(), reader.readLong());
    }
    return reply;
  }

  private static void encodeAppend(Message.Append append, WireWriter writer) {
    List<Entry> entries = append.entries();
    writer
        .writeVarint(append.generation())
        .writeVarint(append.previousIndex())
        .writeVarint(append.previousTerm())
        .writeVarint(entries.size());
    for (int i = 0; i < entries.size(); i++) {
      Entry entry = entries.get(i);
      writer.writeVarint(entry.term()).writeByte(entry.type()).writeBytes(entry.payload());
    }
    writer
        .writeVarint(append.commitIndex())
        .writeVarint(append.replicatedIndex())
        .writeVarint(append.lastIndex())
        .writeVarint(append.readRound())
        .writeBoolean(append.replyRequired())
        .writeBoolean(append.quiescent())
        .writeLong(append.echoedTimeNs())
        .writeVarint(append.echoedIndex());
  }

  private static Message.Append decodeAppend(WireReader reader) {
    int generation = reader.readVarint32();
    long previousIndex = reader.readVarint();
    long previousTerm = reader.readVarint();
    int entryCount = reader.readVarint32();
    List<Entry> entries =
        entryCount == 0 ? List.of() : new ArrayList<>(Math.min(entryCount, reader.remaining()));
    for (int i = 1; i <= entryCount; i++) {
      entries.add(
          new Entry(
              previousIndex + i,
              reader.readVarint(),
              (byte) reader.readByte(),
              reader.readBytes()));
    }
    return new Message.Append(
        generation,
        previousIndex,
        previousTerm,
        entries,
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readLong(),
        reader.readVarint());
  }

  private static Message.AppendStatus decodeStatus(WireReader reader) {
    int ordinal = reader.readByte();
    if (ordinal >= APPEND_STATUSES.length) {
      throw new MalformedDataException("unknown append status " + ordinal);
    }
    return APPEND_STATUSES[ordinal];
  }

  private static Configuration decodeConfiguration(WireReader reader) {
    try {
      return Configuration.decode(reader.readBytes());
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid Raft configuration: " + e.getMessage());
    }
  }
}
