package io.raftgraph.testing.stream;

import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ChangeHandler;
import io.raftgraph.protocol.v1.SnapshotRow;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Records what a consumer delivers. */
class RecordingHandler implements ChangeHandler {
  final Queue<ChangeEvent> changes = new ConcurrentLinkedQueue<>();
  final Queue<SnapshotRow> rows = new ConcurrentLinkedQueue<>();
  final Map<Integer, String> tokens = new ConcurrentHashMap<>();
  final Set<Integer> ownedShards = ConcurrentHashMap.newKeySet();

  @Override
  public void onChange(ChangeEvent event) throws Exception {
    changes.add(event);
  }

  @Override
  public void onSnapshotRow(int shard, SnapshotRow row) {
    rows.add(row);
  }

  @Override
  public void onToken(int shard, String token) {
    tokens.put(shard, token);
  }

  @Override
  public void onAssigned(int shard) {
    ownedShards.add(shard);
  }

  @Override
  public void onRevoked(int shard) {
    ownedShards.remove(shard);
  }

  List<String> getVertexKeys() {
    return changes.stream().map(event -> event.getChange().getVertex().getKey()).toList();
  }
}
