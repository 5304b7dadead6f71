package io.raftgraph.engine.write;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.SystemValueCalls;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.engine.wire.proto.CompareAndSetRequest;
import io.raftgraph.graph.state.Evaluator;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Comparator;
import java.util.Map;

/** The highest {@code writer_epoch} that a shard has evaluated for each {@code writer_id}. */
public final class WriterFences {
  private static final int MAX_WRITER_COUNT = 1024;

  private WriterFences() {}

  /**
   * Returns false if the writer has already used a higher epoch. Otherwise logs {@code epoch} if it
   * is new, so it is committed no later than the write that is evaluated next.
   */
  static boolean acceptEpoch(Replica leader, long writerId, long epoch) {
    if (writerId == 0) {
      return true;
    }
    Evaluator evaluator = leader.getEvaluator();
    String key = getKey(writerId);
    SystemValue stored = evaluator.getSystemValue(key);
    if (stored == null) {
      removeOldestWriters(leader);
    } else {
      long storedEpoch = new WireReader(stored.bytes()).readLong();
      if (epoch <= storedEpoch) {
        return epoch == storedEpoch;
      }
    }
    evaluator.setSystemValue(key, encodeEpoch(epoch));
    return true;
  }

  /** Returns the request that sets a shard's epoch of {@code writerId}, whatever it was. */
  public static CompareAndSetRequest createFence(long writerId, long epoch) {
    return CompareAndSetRequest.newBuilder()
        .setKey(getKey(writerId))
        .setExpectedVersion(SystemValueCalls.ANY_VERSION)
        .setValue(ByteString.copyFrom(encodeEpoch(epoch)))
        .build();
  }

  private static String getKey(long writerId) {
    return SystemKeys.WRITER_EPOCH_PREFIX + Long.toHexString(writerId);
  }

  private static byte[] encodeEpoch(long epoch) {
    return new WireWriter().writeLong(epoch).toByteArray();
  }

  private static void removeOldestWriters(Replica leader) {
    Evaluator evaluator = leader.getEvaluator();
    leader.getState().listSystemValues(SystemKeys.WRITER_EPOCH_PREFIX).entrySet().stream()
        .sorted(
            Map.Entry.comparingByValue(Comparator.comparingLong(SystemValue::version).reversed()))
        .skip(MAX_WRITER_COUNT)
        // A pending entry may have removed the writer, or raised its epoch.
        .filter(entry -> entry.getValue().equals(evaluator.getSystemValue(entry.getKey())))
        .forEach(entry -> evaluator.setSystemValue(entry.getKey(), null));
  }
}
