package io.raftgraph.comparisons.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import io.raftgraph.bench.workload.Keys;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** Applies all committed entries as one RocksDB batch. The Raft log replaces RocksDB's own WAL. */
final class RocksStateMachine extends StateMachineAdapter {
  private final RocksDB database;
  private final WriteOptions writeOptions;
  private final byte[] key = new byte[Keys.LENGTH];
  private final byte[] value = new byte[2 * Long.BYTES];

  RocksStateMachine(Path directory) throws RocksDBException {
    database =
        RocksDB.open(
            new Options()
                .setCreateIfMissing(true)
                .setMaxWriteBufferNumber(4)
                .setMaxBackgroundJobs(4),
            directory.toString());
    writeOptions = new WriteOptions().setDisableWAL(true);
  }

  @Override
  public void onApply(Iterator entries) {
    List<Closure> closures = new ArrayList<>();
    try (WriteBatch batch = new WriteBatch()) {
      for (; entries.hasNext(); entries.next()) {
        ByteBuffer writes = entries.getData().duplicate();
        while (writes.hasRemaining()) {
          writes.get(key).get(value);
          batch.put(key, value);
        }
        if (entries.done() != null) {
          closures.add(entries.done());
        }
      }
      database.write(writeOptions, batch);
    } catch (RocksDBException failure) {
      throw new IllegalStateException("RocksDB refused a batch", failure);
    }
    closures.forEach(closure -> closure.run(Status.OK()));
  }
}
