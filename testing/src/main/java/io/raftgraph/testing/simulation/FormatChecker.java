package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Internal;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.ReplicaListener;
import io.raftgraph.engine.wire.Format;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks each message between nodes and each applied system value against its {@link Format} in the
 * catalogue, so that the golden file of the catalogue pins what nodes really write.
 */
final class FormatChecker implements Network.Observer, ReplicaListener {
  /** See {@code Caller}. */
  private static final int REPLIED = 0;

  private static final int FAILED = 1;
  private static final Format ERROR = Format.protobuf(ErrorDetail.class);
  private static final Format REDIRECT =
      Format.fields("isAmbiguous:boolean leader:varint term:varint [refusal:bytes]");
  private static final Format STAMP = Format.fields("generation:long [planId:long]");
  private static final Map<String, Layout> LAYOUTS = new ConcurrentHashMap<>();

  /** The types of a {@link Format.Fields}. */
  private record Layout(List<String> fixedTypes, List<String> repeatedTypes) {
    static Layout parse(String layout) {
      String[] groups = layout.split("[\\[\\]]", -1);
      return new Layout(listTypes(groups[0]), listTypes(groups.length > 1 ? groups[1] : ""));
    }

    private static List<String> listTypes(String fields) {
      return Stream.of(fields.split(" "))
          .filter(field -> !field.isEmpty())
          .map(field -> field.substring(field.indexOf(':') + 1))
          .toList();
    }
  }

  private final SimulatedCluster cluster;
  private final Map<Long, MessageType> typesByCallId = new HashMap<>();
  private final Set<Object> checkedSubjects = new HashSet<>();

  /** A test sets this if it sends its own bytes under a catalogued type. */
  @Nullable MessageType uncheckedType;

  FormatChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onMessageSent(int senderId, int typeId, WireReader body) {
    if (typeId == 0) {
      checkBytes("the stamp", STAMP, body);
    } else if (typeId == MessageType.CALL.id()) {
      long callId = body.readLong();
      body.readVarint();
      MessageType type = checkMessage(body.readByte(), true, body);
      if (type != null) {
        typesByCallId.put(callId, type);
      }
    } else if (typeId == MessageType.REPLY.id()) {
      checkAnswer(typesByCallId.remove(body.readLong()), body);
    } else {
      checkMessage(typeId, false, body);
    }
  }

  @Override
  public void onOpened(Replica replica) {
    replica.getState().addSystemValueListener((_, key, value) -> checkValue(key, value));
  }

  @Override
  public void onStateReplaced(Replica replica) {
    onOpened(replica);
  }

  private @Nullable MessageType checkMessage(int typeId, boolean isCall, WireReader body) {
    MessageType type = requireNonNull(MessageType.findById(typeId), "the catalogue lacks a type");
    if (type == uncheckedType) {
      return null;
    }
    if (isCall == (type.reply() == null)) {
      throw new AssertionError(type + " must have a reply format if and only if it is a call");
    }
    checkLevel(type, type.featureLevel());
    checkBytes(type, type.body(), body);
    return type;
  }

  private void checkAnswer(@Nullable MessageType callType, WireReader body) {
    body.readVarint();
    int status = body.readByte();
    if (status != REPLIED) {
      checkBytes("an answer without a reply", status == FAILED ? ERROR : REDIRECT, body);
    } else if (callType != null) {
      checkBytes(callType, requireNonNull(callType.reply()), body);
    }
  }

  private void checkValue(String key, @Nullable SystemValue value) {
    SystemKeys.Definition definition =
        SystemKeys.findDefinition(key)
            .orElseThrow(() -> new AssertionError("SystemKeys lacks " + key));
    checkLevel(key, definition.featureLevel());
    if (value != null) {
      checkBytes(definition.key(), definition.format(), new WireReader(value.bytes()));
    }
  }

  private void checkLevel(Object subject, int level) {
    if (level > ShardState.FIRST_FEATURE_LEVEL && level > cluster.highestFeatureLevel) {
      throw new AssertionError(subject + " was used before the cluster had feature level " + level);
    }
  }

  private void checkBytes(Object subject, Format format, WireReader input) {
    try {
      switch (format) {
        case Format.Fields fields ->
            skipFields(LAYOUTS.computeIfAbsent(fields.layout(), Layout::parse), input);
        case Format.Protobuf protobuf -> skipProtobuf(protobuf, input);
        case Format.Encoded _ -> input.skip(input.remaining());
      }
      if (input.hasRemaining()) {
        throw new MalformedDataException(input.remaining() + " bytes remain");
      }
    } catch (MalformedDataException | InvalidProtocolBufferException e) {
      throw new AssertionError(subject + " does not have its catalogued format " + format, e);
    }
    if (checkedSubjects.add(subject)) {
      cluster.coverage.increment("format." + subject);
    }
  }

  private static void skipProtobuf(Format.Protobuf format, WireReader input)
      throws InvalidProtocolBufferException {
    byte[] bytes = format.isDelimited() ? input.readBytes() : input.readRaw(input.remaining());
    Message message =
        Internal.getDefaultInstance(format.type()).getParserForType().parseFrom(bytes);
    if (!message.getUnknownFields().isEmpty()) {
      throw new MalformedDataException("it has unknown fields");
    }
  }

  private static void skipFields(Layout layout, WireReader input) {
    layout.fixedTypes.forEach(type -> skipField(type, input));
    while (!layout.repeatedTypes.isEmpty() && input.hasRemaining()) {
      layout.repeatedTypes.forEach(type -> skipField(type, input));
    }
  }

  private static void skipField(String type, WireReader input) {
    switch (type) {
      case "boolean" -> {
        if (input.readByte() > 1) {
          throw new MalformedDataException("a boolean is neither 0 nor 1");
        }
      }
      case "byte" -> input.readByte();
      case "int" -> input.readInt();
      case "long" -> input.readLong();
      case "varint" -> input.readVarint();
      case "bytes", "string" -> input.skip(input.readVarint32());
      case "rest" -> input.skip(input.remaining());
      default -> throw new IllegalArgumentException("unknown field type " + type);
    }
  }
}
