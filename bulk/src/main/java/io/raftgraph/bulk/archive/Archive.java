package io.raftgraph.bulk.archive;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.archive.store.ObjectStore;
import io.raftgraph.engine.archive.proto.ArchiveManifest;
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

  public List<ChainReader> listChains() {
    return manifest.getChainsList().stream().map(chain -> new ChainReader(store, chain)).toList();
  }
}
