package io.raftgraph.graph.state;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The applied system values of a shard. */
final class SystemValueTable {
  private final TreeMap<String, SystemValue> valuesByKey = new TreeMap<>();
  private long lastVersion;

  @Nullable SystemValue get(String key) {
    return valuesByKey.get(key);
  }

  SortedMap<String, SystemValue> list(String prefix) {
    SortedMap<String, SystemValue> matches = new TreeMap<>();
    for (Map.Entry<String, SystemValue> entry : valuesByKey.tailMap(prefix).entrySet()) {
      if (!entry.getKey().startsWith(prefix)) {
        break;
      }
      matches.put(entry.getKey(), entry.getValue());
    }
    return matches;
  }

  boolean containsPrefix(String prefix) {
    String key = valuesByKey.ceilingKey(prefix);
    return key != null && key.startsWith(prefix);
  }

  long getLastVersion() {
    return lastVersion;
  }

  void apply(SystemValueUpdate update) {
    lastVersion = Math.max(lastVersion, update.version());
    if (update.value() == null) {
      valuesByKey.remove(update.key());
    } else {
      valuesByKey.put(update.key(), update.value());
    }
  }

  void encode(WireWriter output) {
    output.writeVarint(lastVersion).writeVarint(valuesByKey.size());
    valuesByKey.forEach(
        (key, value) -> new SystemValueUpdate(key, value.version(), value).encode(output));
  }

  void load(WireReader input) {
    lastVersion = input.readVarint();
    for (int count = input.readVarint32(); count > 0; count--) {
      apply(SystemValueUpdate.decode(input));
    }
  }
}
