package io.raftgraph.engine.shard;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.CompareAndSetRequest;
import io.raftgraph.graph.state.Evaluator;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads and writes the system values of any shard, from any loop. */
public final class SystemValueCalls {
  /** As an expected version: the write is unconditional. */
  public static final long ANY_VERSION = -1;

  private SystemValueCalls() {}

  static void install(EngineLoop loop, Replicas replicas) {
    replicas.registerCallHandler(
        MessageType.COMPARE_AND_SET_VALUE, SystemValueCalls::onCompareAndSet);
    replicas.registerCallHandler(
        MessageType.LIST_VALUES,
        (replica, caller, request) -> {
          String prefix = request.readString();

          replica.awaitLeaderRead(
              Waiter.of(
                  () -> writeValues(replica.getState().listSystemValues(prefix), caller.reply()),
                  caller::redirect));
        });
  }

  /**
   * Sets {@code key} to {@code value}, or deletes it if that is null, provided that its version is
   * {@code expectedVersion} (0: absent). Fails with CONDITION_FAILED otherwise, unless the key
   * already has that value: then a retry of this call may have set it.
   */
  public static void compareAndSet(
      EngineLoop loop,
      int shard,
      String key,
      long expectedVersion,
      byte @Nullable [] value,
      long deadlineNs,
      Runnable onCommitted,
      Consumer<ErrorDetail> onFailure) {
    CompareAndSetRequest.Builder request =
        CompareAndSetRequest.newBuilder().setKey(key).setExpectedVersion(expectedVersion);
    if (value != null) {
      request.setValue(ByteString.copyFrom(value));
    }
    loop.getCalls()
        .callLeader(
            shard,
            MessageType.COMPARE_AND_SET_VALUE,
            deadlineNs,
            ShardCall.of(
                output -> output.writeMessage(request.build()), _ -> onCommitted.run(), onFailure));
  }

  /** Reads the values whose keys start with {@code prefix}, linearizably. */
  public static void list(
      EngineLoop loop,
      int shard,
      String prefix,
      long deadlineNs,
      Consumer<SortedMap<String, SystemValue>> onValues,
      Consumer<ErrorDetail> onFailure) {
    loop.getCalls()
        .callLeader(
            shard,
            MessageType.LIST_VALUES,
            deadlineNs,
            ShardCall.of(
                request -> request.writeString(prefix),
                reply -> onValues.accept(readValues(reply)),
                onFailure));
  }

  public static void writeValues(Map<String, SystemValue> values, WireWriter output) {
    output.writeVarint(values.size());
    values.forEach(
        (key, value) ->
            output.writeString(key).writeVarint(value.version()).writeBytes(value.bytes()));
  }

  public static NavigableMap<String, SystemValue> readValues(WireReader input) {
    NavigableMap<String, SystemValue> values = new TreeMap<>();
    for (int count = input.readVarint32(); count > 0; count--) {
      String key = input.readString();
      long version = input.readVarint();
      values.put(key, new SystemValue(input.readBytes(), version));
    }
    return values;
  }

  private static void onCompareAndSet(Replica replica, Caller caller, WireReader body) {
    CompareAndSetRequest request = body.readMessage(CompareAndSetRequest.parser());
    String key = request.getKey();
    long expectedVersion = request.getExpectedVersion();
    byte[] value = request.hasValue() ? request.getValue().toByteArray() : null;
    replica.awaitWritable(
        Waiter.of(
            () -> {
              Evaluator evaluator = replica.getEvaluator();
              SystemValue current = evaluator.getSystemValue(key);
              long currentVersion = current == null ? 0 : current.version();
              // An answer without a change also commits an entry, which confirms that this replica
              // leads.
              evaluator.openEntry();
              boolean isSet =
                  evaluator.compareAndSetSystemValue(
                          key,
                          expectedVersion == ANY_VERSION ? currentVersion : expectedVersion,
                          value)
                      || Arrays.equals(current == null ? null : current.bytes(), value);
              Runnable answer =
                  isSet
                      ? caller::reply
                      : () ->
                          caller.fail(
                              ErrorCode.CONDITION_FAILED,
                              "a concurrent change set version "
                                  + currentVersion
                                  + "; expected version "
                                  + expectedVersion);
              replica.awaitCommit(Waiter.of(answer, caller::redirectAmbiguous));
            },
            caller::redirect));
  }
}
