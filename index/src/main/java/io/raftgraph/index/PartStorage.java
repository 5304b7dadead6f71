package io.raftgraph.index;

import io.raftgraph.index.list.IdentityTable;
import io.raftgraph.index.memory.MemoryAccount;
import io.raftgraph.index.record.RecordTable;

/** The memory of one part. It belongs to the part's writer. */
final class PartStorage {
  final int shard;
  final MemoryAccount account;
  final RecordTable records;
  final IdentityTable identities;

  long rowCount;
  long halfCount;

  PartStorage(TraversalIndex index, int shard) {
    this.shard = shard;
    account = new MemoryAccount(index.account);
    records =
        new RecordTable(
            shard, account, index.epochs, vertex -> index.getEditor().ids.releaseVertex(vertex));
    identities = new IdentityTable(account);
  }
}
