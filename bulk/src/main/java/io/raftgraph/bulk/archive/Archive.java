package io.raftgraph.bulk.archive;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.archive.store.ObjectStore;
import io.raftgraph.engine.archive.proto.ArchiveHead;
import io.raftgraph.engine.archive.proto.ArchiveManifest;
import io.raftgraph.engine.archive.proto.Chain;
import java.util.List;
import java.util.Optional;

/** An archive as one manifest describes it. Its last chain may go on growing. */
public record Archive(ObjectStore store, long manifestNumber, ArchiveManifest manifest) {
  /** Returns whether {@code store} has an archive, or the remains of one. */
  public static boolean isArchive(ObjectStore store) {
    return !store.listNames(ArchiveFormat.MANIFESTS).isEmpty()
        || !store.listNames(ArchiveFormat.CHAINS).isEmpty();
  }

  /** Reads the latest manifest, if there is one. */
  public static Optional<Archive> find(ObjectStore store) {
    for (long missingNumber = -1; ; ) {
      List<Long> numbers = ArchiveFormat.parseNumbers(store.listNames(ArchiveFormat.MANIFESTS));
      if (numbers.isEmpty() || numbers.getLast() == missingNumber) {
        return Optional.empty();
      }
      String key = ArchiveFormat.getManifestKey(numbers.getLast());
      byte[] content = store.readObject(key);
      if (content != null) {
        String path = store.getLocation() + "/" + key;
        return Optional.of(
            new Archive(
                store,
                numbers.getLast(),
                ArchiveFormat.decodeObject(path, content, ArchiveManifest.parser())));
      }
      // The writer has replaced it.
      missingNumber = numbers.getLast();
    }
  }

  public static Archive open(ObjectStore store) {
    return find(store)
        .orElseThrow(
            () ->
                new BulkException(
                    store.getLocation() + " is not a complete archive: it has no manifest"));
  }

  /**
   * Opens the archive after checking that it has the last manifest and increments that its writer
   * has written. Otherwise its end would be an earlier state.
   */
  public static Archive openComplete(ObjectStore store) {
    // Read first, so that a running writer cannot make it name later objects than those found.
    byte[] content = store.readObject(ArchiveFormat.HEAD);
    Archive archive = open(store);
    if (content == null) {
      // The head is written before the first chain.
      if (archive.manifest.getChainsCount() == 0) {
        return archive;
      }
      throw createIncompleteError(store, ArchiveFormat.HEAD);
    }
    ArchiveHead head =
        ArchiveFormat.decodeObject(
            store.getLocation() + "/" + ArchiveFormat.HEAD, content, ArchiveHead.parser());
    if (archive.manifestNumber < head.getManifestNumber()) {
      throw createIncompleteError(store, ArchiveFormat.getManifestKey(head.getManifestNumber()));
    }
    for (ChainReader reader : archive.listChains()) {
      Chain chain = reader.chain();
      long expectedNumber =
          Math.max(
              chain.getMinLastIncrement(),
              chain.getId() == head.getChainId() ? head.getIncrementNumber() : 0);
      if (reader.findLastPresentNumber() < expectedNumber) {
        throw createIncompleteError(store, ArchiveFormat.getIncrementKey(chain, expectedNumber));
      }
    }
    return archive;
  }

  private static BulkException createIncompleteError(ObjectStore store, String key) {
    return new BulkException(
        "the archive is incomplete: %s/%s is missing, so its end may be an earlier state. Copy the missing files, or restore with --until a time that 'raftgraph backup status' lists"
            .formatted(store.getLocation(), key));
  }

  public List<ChainReader> listChains() {
    return manifest.getChainsList().stream().map(chain -> new ChainReader(store, chain)).toList();
  }
}
