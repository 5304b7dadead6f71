package io.raftgraph.engine.archive;

import io.raftgraph.engine.archive.proto.RestoreAreaState;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ShardPlacement;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.Entry;
import io.raftgraph.raft.HardState;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.storage.NodeStorage;
import io.raftgraph.storage.ShardLog;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.SmallFiles;
import io.raftgraph.storage.segment.LogEntry;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Turns a node's staged files into the replicas of a new cluster. All methods block. */
public final class RestoreFounding {
  private RestoreFounding() {}

  /**
   * Returns the hard state of the node's founding replicas. If {@code map} is that of a restore, it
   * first appends the new voters and the final entry to each log, which may be repeated.
   *
   * @return empty if the node lacks the files of that restore, and so must not vote before a repair
   */
  public static Optional<HardState> prepareReplicas(
      FileSystem fileSystem, Settings settings, ClusterMap map) {
    if (map.getRestoreEpoch() == 0) {
      discardFiles(fileSystem);
      return Optional.of(HardState.NEW_GROUP);
    }
    RestoreAreaState state = readState(fileSystem);
    if (state.getNewClusterId() != map.getClusterId() || map.getVersion() != 1) {
      return Optional.empty();
    }
    long term = HistoryEpochs.getFirstTerm(map.getRestoreEpoch());
    for (RestoreAreaState.FinalEntry entry : state.getFinalEntriesList()) {
      int shard = entry.getShard();
      long index = entry.getLastStagedIndex() + 1;
      ShardPlacement placement =
          shard == map.getShardsCount() ? map.getMetadataGroup() : map.getShards(shard);
      byte[] voters = new Configuration(index, placement.getNodesList(), List.of()).encode();
      try (StagedShard staged = new StagedShard(fileSystem, settings, shard, false)) {
        if (staged.describeFiles().filter(files -> files.getLastIndex() >= index - 1).isEmpty()) {
          return Optional.empty();
        }
        staged.appendEntries(
            List.of(
                new LogEntry(index, term, Entry.CONFIGURATION, voters),
                new LogEntry(index + 1, term, Entry.COMMAND, entry.getPayload().toByteArray())));
      }
    }
    return Optional.of(
        new HardState(
            term,
            Configuration.NO_NODE,
            HardState.RecoveryReason.NONE,
            HardState.Stage.ESTABLISHED));
  }

  /** Deletes the staged files, if any, of a node that has no stored map. */
  public static void discardFiles(FileSystem fileSystem) {
    if (fileSystem.exists(NodeStorage.RESTORE_FILE)) {
      deleteShards(fileSystem, Set.of());
      deleteState(fileSystem);
    }
  }

  /** Makes the staged files, if any, ordinary ones. The node must have stored its map. */
  public static void deleteState(FileSystem fileSystem) {
    if (fileSystem.exists(NodeStorage.RESTORE_FILE)) {
      fileSystem.delete(NodeStorage.RESTORE_FILE);
      fileSystem.syncDirectory("");
    }
  }

  /** Durably deletes the directories of all shards but {@code keptShards}. */
  static void deleteShards(FileSystem fileSystem, Set<Integer> keptShards) {
    for (String name : fileSystem.list(ShardLog.ROOT_DIRECTORY)) {
      if (keptShards.stream().noneMatch(shard -> name.equals(shard.toString()))) {
        fileSystem.deleteRecursively(ShardLog.ROOT_DIRECTORY + "/" + name);
        fileSystem.syncDirectory(ShardLog.ROOT_DIRECTORY);
      }
    }
  }

  /** Returns the default instance if the file is missing or damaged. */
  static RestoreAreaState readState(FileSystem fileSystem) {
    try {
      byte[] content = SmallFiles.read(fileSystem, NodeStorage.RESTORE_FILE);
      return content == null
          ? RestoreAreaState.getDefaultInstance()
          : Slice.of(content).parseMessage(RestoreAreaState.parser());
    } catch (CorruptFileException e) {
      return RestoreAreaState.getDefaultInstance();
    }
  }
}
