package io.raftgraph.bulk.backup;

import com.fasterxml.jackson.databind.JsonNode;
import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.HistoryCheck;
import io.raftgraph.bulk.ParallelTasks;
import io.raftgraph.bulk.policy.SchemaChanges;
import io.raftgraph.bulk.policy.SchemaFile;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.GetRestoreStateRequest;
import io.raftgraph.protocol.v1.MaintenanceServiceGrpc;
import io.raftgraph.protocol.v1.RestoreState;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.ShardStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Writes a backup through the log of a new cluster, so the history id is new, both halves of each
 * edge are built as by any write, and the shard count may differ.
 *
 * @param isResume whether the cluster may hold an interrupted restore of the same backup
 * @param errorOutput receives progress and warnings
 */
public record Restore(boolean isResume, PrintWriter errorOutput) {
  private static final int PARALLEL_FILE_COUNT = 16;

  /** Restores {@code directory}, whose verification returned {@code manifest}. */
  public void restoreBackup(RaftGraphClient client, BackupDirectory directory, Manifest manifest)
      throws Exception {
    try {
      long backupId = directory.computeBackupId();
      RestoreState stored = readState(client);
      boolean isSameBackup = stored.getBackupId() == backupId;
      checkTarget(client, manifest, isSameBackup);
      // Only a run of the same backup fences every shard that an earlier run writes, and rewrites
      // the rows that arrive before the fence.
      if (!isSameBackup && stored.getEpoch() != 0 && !stored.getComplete()) {
        throw new BulkException(
            "the cluster has an incomplete restore of another backup, which may still write; use a new cluster");
      }
      if (isSameBackup && stored.getComplete()) {
        ClusterMap map = client.getTopology().routing().getClusterMap();
        // The state does not say whether the restore ended before or after the rebuild.
        if (HistoryCheck.getPlanId(map) != 0) {
          throw new HistoryCheck(
                  map,
                  "unless this restore was completed after that, restore into a new cluster. Nothing was written")
              .createError();
        }
        errorOutput.println("The restore was already complete; nothing was written.");
      } else {
        RestoreState started =
            stored.toBuilder()
                .setBackupId(backupId)
                .setEpoch(stored.getEpoch() + 1)
                .setComplete(false)
                .build();
        client.call(MaintenanceServiceGrpc.getSetRestoreStateMethod(), started);
        writeBackup(client, directory, manifest, started);
        boolean hasSchema = restoreSchema(client, manifest, started.getEpoch());
        client.call(
            MaintenanceServiceGrpc.getSetRestoreStateMethod(),
            readOwnState(client, started.getEpoch()).toBuilder().setComplete(true).build());
        if (!hasSchema) {
          throw new BulkException(
              "all data is restored, but not the schema; correct the elements above, and apply the \"schema\" of manifest.json");
        }
      }
    } catch (RaftGraphException e) {
      // A batch spans shards, and the later run may have fenced only some of them.
      if (e.getCode() == ErrorCode.FENCED
          || e.getDetail().getResultsList().stream()
              .anyMatch(result -> result.getErrorCode() == ErrorCode.FENCED)) {
        errorOutput.println("This run stops, because a later run of restore has taken over.");
      }
      throw e;
    }
  }

  private static RestoreState readState(RaftGraphClient client) {
    return client.call(
        MaintenanceServiceGrpc.getGetRestoreStateMethod().toBuilder().setSafe(true).build(),
        GetRestoreStateRequest.getDefaultInstance());
  }

  /** Returns the stored state, or throws if a run after the one with {@code epoch} has started. */
  private static RestoreState readOwnState(RaftGraphClient client, long epoch) {
    RestoreState stored = readState(client);
    if (stored.getEpoch() != epoch) {
      throw new RaftGraphException(
          ErrorCode.FENCED,
          "the restore has epoch %d, but this run has %d".formatted(stored.getEpoch(), epoch));
    }
    return stored;
  }

  private void writeBackup(
      RaftGraphClient client, BackupDirectory directory, Manifest manifest, RestoreState state)
      throws Exception {
    HistoryCheck history =
        new HistoryCheck(
            client.getTopology().routing().getClusterMap(),
            "repeat the restore with --resume, which writes all rows again");
    AtomicInteger restoredCount = new AtomicInteger();
    ParallelTasks.runForEach(
        manifest.shards(),
        PARALLEL_FILE_COUNT,
        file -> {
          RowWriter writer = new RowWriter(client, state, history);
          directory.readRows(file.shard(), writer::addRow);
          writer.flushRows();
          errorOutput.printf(
              "Restored %d of %d files%n",
              restoredCount.incrementAndGet(), manifest.shards().size());
        });
    manifest
        .ttlMsByLabel()
        .forEach(
            (label, ttlMs) -> {
              readOwnState(client, state.getEpoch());
              client.call(
                  MaintenanceServiceGrpc.getSetEdgeTtlMethod(),
                  EdgeTtl.newBuilder()
                      .setLabel(label)
                      .setTtlMs(ttlMs)
                      .setConfirmDeletes(true)
                      .build());
            });
  }

  /**
   * Follows the rows, so that they are all restored even if one predates a change of the schema.
   * Returns false if they violate it.
   */
  private boolean restoreSchema(RaftGraphClient client, Manifest manifest, long epoch)
      throws IOException {
    JsonNode json = manifest.schema();
    Schema schema =
        json == null || json.isNull() ? Schema.getDefaultInstance() : SchemaFile.fromJson(json);
    if (schema.equals(Schema.getDefaultInstance())) {
      return true;
    }
    readOwnState(client, epoch);
    try {
      SchemaChanges.sendSchema(
          client, ApplySchemaRequest.newBuilder().setSchema(schema).build(), errorOutput);
      return true;
    } catch (RaftGraphException e) {
      if (e.getDetail().getSchemaViolationsCount() == 0) {
        throw e;
      }
      return false;
    }
  }

  private void checkTarget(RaftGraphClient client, Manifest manifest, boolean isSameBackup) {
    if (client.getTopology().routing().getClusterMap().getHistoryId() == manifest.historyId()) {
      throw new BulkException(
          "--address names the cluster that this backup came from; restore into a new cluster");
    }
    for (ShardStatus shard : client.getStatus().getShardsList()) {
      if (shard.getLeader() == 0) {
        throw new BulkException(
            "shard " + shard.getShard() + " has no leader; see raftgraph status");
      }
      if (!(isResume && isSameBackup)
          && shard.getReplicasList().stream().anyMatch(replica -> replica.getSequence() > 0)) {
        throw new BulkException(
            isSameBackup
                ? "the cluster already has data of this backup; add --resume to complete an interrupted restore"
                : "the cluster already has data, and no restore of this backup was started in it; use a new cluster");
      }
    }
  }
}
