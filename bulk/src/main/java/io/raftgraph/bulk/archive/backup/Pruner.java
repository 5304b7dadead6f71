package io.raftgraph.bulk.archive.backup;

import io.raftgraph.bulk.archive.Archive;
import io.raftgraph.bulk.archive.ArchiveFormat;
import io.raftgraph.bulk.archive.ChainReader;
import io.raftgraph.bulk.archive.RepeatedTimes;
import io.raftgraph.bulk.archive.store.ObjectStore;
import io.raftgraph.engine.archive.proto.ArchivedSnapshot;
import io.raftgraph.engine.archive.proto.Chain;
import io.raftgraph.engine.archive.proto.Increment;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Deletes what no restore to a time after a horizon needs. The manifest changes first, and the
 * objects are then found by listing, so the next run completes an interrupted one. It deletes only
 * objects that precede those of the manifest, and so none that a writer is about to add.
 */
final class Pruner {
  private final ArchiveWriter writer;

  Pruner(ArchiveWriter writer) {
    this.writer = writer;
  }

  /** Keeps the latest restorable state, however old it is. */
  void pruneBefore(long horizonMs) {
    boolean hasLaterRestorable = false;
    boolean isLast = true;
    for (ChainReader chain : writer.confirmManifest().listChains().reversed()) {
      Increment last = chain.readLastIncrement();
      boolean isRestorable = chain.isRestorable(last);
      if (!isLast
          && (!isRestorable || (hasLaterRestorable && ChainReader.getTimeMs(last) < horizonMs))) {
        removeChain(chain.chain().getId());
      } else if (isRestorable) {
        trimChain(chain, last, horizonMs);
      }
      hasLaterRestorable |= isRestorable && !chain.chain().getIsAbandoned();
      isLast = false;
    }
    deleteUnlistedObjects(writer.confirmManifest());
  }

  private void removeChain(long chainId) {
    writer.updateManifest(
        manifest -> {
          List<Chain> kept =
              manifest.getChainsList().stream().filter(chain -> chain.getId() != chainId).toList();
          manifest.clearChains().addAllChains(kept);
        });
  }

  private void trimChain(ChainReader chain, Increment last, long horizonMs) {
    long uniqueTimeMs =
        new RepeatedTimes(last)
            .findPeriod(horizonMs)
            .map(period -> period.getStartMs() - 1)
            .orElse(horizonMs);
    Optional<Increment> oldest =
        chain
            .searchLast(
                last.getNumber(), increment -> ChainReader.getTimeMs(increment) <= uniqueTimeMs)
            .filter(chain::isRestorable);
    List<Long> keptIndexes = new ArrayList<>();
    for (int shard = 0; shard < last.getRangesCount(); shard++) {
      ArchivedSnapshot kept =
          oldest.isEmpty()
              ? chain.listSnapshots(shard, Long.MAX_VALUE).getFirst()
              : chain
                  .listSnapshots(shard, oldest.get().getRanges(shard).getEnd().getIndex())
                  .getLast();
      keptIndexes.add(kept.getPosition().getIndex());
    }
    long firstNumber = chain.findStart(last.getNumber(), keptIndexes::get).getNumber();
    writer.updateChain(
        chain.chain().getId(),
        builder -> {
          List<ArchivedSnapshot> kept =
              builder.getSnapshotsList().stream()
                  .filter(
                      snapshot ->
                          snapshot.getPosition().getIndex() >= keptIndexes.get(snapshot.getShard()))
                  .toList();
          builder
              .clearSnapshots()
              .addAllSnapshots(kept)
              .setFirstIncrement(firstNumber)
              .setMinLastIncrement(Math.max(last.getNumber(), builder.getMinLastIncrement()));
        });
  }

  private static void deleteUnlistedObjects(Archive archive) {
    ObjectStore store = archive.store();
    List<String> chainNames =
        archive.manifest().getChainsList().stream().map(ArchiveFormat::getChainName).toList();
    for (String name : store.listNames(ArchiveFormat.CHAINS)) {
      if (!chainNames.contains(name)
          && name.matches("\\d{15}-\\p{XDigit}{16}")
          && name.compareTo(chainNames.getLast()) < 0) {
        store.deleteObjects(ArchiveFormat.CHAINS + "/" + name);
      }
    }
    for (Chain chain : archive.manifest().getChainsList()) {
      deleteIncrements(store, chain);
      deleteSnapshots(store, chain);
    }
  }

  private static void deleteIncrements(ObjectStore store, Chain chain) {
    long firstNumber = chain.getFirstIncrement();
    for (long first :
        ArchiveFormat.parseNumbers(store.listNames(ArchiveFormat.getLogDirectory(chain)))) {
      String directory = ArchiveFormat.getIncrementDirectory(chain, first);
      if (first + ArchiveFormat.INCREMENTS_PER_DIRECTORY <= firstNumber) {
        store.deleteObjects(directory);
      } else if (first < firstNumber) {
        ArchiveFormat.parseNumbers(store.listNames(directory)).stream()
            .filter(number -> number < firstNumber)
            .forEach(number -> store.deleteObjects(ArchiveFormat.getIncrementKey(chain, number)));
      }
    }
  }

  private static void deleteSnapshots(ObjectStore store, Chain chain) {
    NavigableSet<String> keptNames =
        chain.getSnapshotsList().stream()
            .map(ArchiveFormat::getSnapshotName)
            .collect(Collectors.toCollection(TreeSet::new));
    String directory = ArchiveFormat.getSnapshotDirectory(chain);
    for (String name : store.listNames(directory)) {
      String nextName = keptNames.ceiling(name);
      if (name.matches("\\d+-\\d{15}-\\p{XDigit}{16}")
          && nextName != null
          && !nextName.equals(name)
          && nextName.startsWith(name.substring(0, name.indexOf('-') + 1))) {
        store.deleteObjects(directory + "/" + name);
      }
    }
  }
}
