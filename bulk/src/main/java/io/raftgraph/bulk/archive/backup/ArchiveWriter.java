package io.raftgraph.bulk.archive.backup;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.MessageLite;
import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.archive.Archive;
import io.raftgraph.bulk.archive.ArchiveFormat;
import io.raftgraph.bulk.archive.ChainReader;
import io.raftgraph.bulk.archive.store.DirectoryStore;
import io.raftgraph.bulk.archive.store.ObjectStore;
import io.raftgraph.engine.archive.proto.ArchiveHead;
import io.raftgraph.engine.archive.proto.ArchiveManifest;
import io.raftgraph.engine.archive.proto.Chain;
import io.raftgraph.engine.archive.proto.Increment;
import io.raftgraph.protocol.v1.ClusterMap;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Creates the numbered objects of an archive. Each is created only if it is absent, so of two
 * writers, one stops. A write that has failed may have succeeded, and is therefore repeated with
 * the same content before the next one. The head follows each of them. Thread-safe.
 */
final class ArchiveWriter {
  private final ObjectStore store;
  private volatile Archive archive;
  private @Nullable ArchiveManifest unconfirmedManifest;

  /** The last increment that this writer has found or written. Guarded by this. */
  private final ArchiveHead.Builder head = ArchiveHead.newBuilder();

  /** Opens the archive of the cluster of {@code map} in {@code store}, which may be empty. */
  ArchiveWriter(ObjectStore store, ClusterMap map) {
    this.store = store;
    if (!Set.of(
            ArchiveFormat.MANIFESTS,
            ArchiveFormat.CHAINS,
            ArchiveFormat.HEAD,
            DirectoryStore.WORK_DIRECTORY,
            "lost+found")
        .containsAll(store.listNames(""))) {
      throw new BulkException(
          store.getLocation() + " holds other files; give the archive a directory of its own");
    }
    Archive.find(store).ifPresent(existing -> checkCluster(existing, map));
    store.prepareWrites();
    Optional<Archive> existing =
        Archive.isArchive(store) ? Optional.of(Archive.openComplete(store)) : Optional.empty();
    existing.ifPresent(present -> checkCluster(present, map));
    existing.ifPresent(
        present ->
            syncObject(ArchiveFormat.getManifestKey(present.manifestNumber()), present.manifest()));
    archive = existing.orElse(new Archive(store, 0, ArchiveManifest.getDefaultInstance()));
    updateManifest(
        manifest ->
            manifest
                .setClusterId(map.getClusterId())
                .setShardCount(map.getShardsCount())
                .setReplicaCount(map.getReplicaCount()));
    if (archive.manifest().getChainsCount() == 0) {
      writeHead();
      requireConditionalCreation();
    }
  }

  /** Without it, two writers would replace each other's objects. */
  private void requireConditionalCreation() {
    if (store.createObject(ArchiveFormat.HEAD, ArchiveFormat.encodeObject(head.build()))) {
      throw new BulkException(
          store.getLocation() + " ignores If-None-Match on PutObject, which an archive needs");
    }
  }

  private static void checkCluster(Archive archive, ClusterMap map) {
    if (archive.manifest().getClusterId() != map.getClusterId()) {
      throw new BulkException(
          "%s is the archive of cluster %x, but --address names cluster %x; give each cluster an archive of its own"
              .formatted(
                  archive.store().getLocation(),
                  archive.manifest().getClusterId(),
                  map.getClusterId()));
    }
  }

  Archive getArchive() {
    return archive;
  }

  /** Returns the archive once no write of a manifest is in doubt. */
  @CanIgnoreReturnValue
  synchronized Archive confirmManifest() {
    if (unconfirmedManifest != null) {
      long number = archive.manifestNumber() + 1;
      createObject(ArchiveFormat.getManifestKey(number), unconfirmedManifest);
      List<Long> numbers = ArchiveFormat.parseNumbers(store.listNames(ArchiveFormat.MANIFESTS));
      // A writer that was paused finds its number free again, because the other has deleted it.
      if (numbers.stream().anyMatch(other -> other > number)) {
        throw createConflictError();
      }
      archive = new Archive(store, number, unconfirmedManifest);
      unconfirmedManifest = null;
      writeHead();
      numbers.stream()
          .filter(other -> other < number)
          .forEach(other -> store.deleteObjects(ArchiveFormat.getManifestKey(other)));
    }
    return archive;
  }

  synchronized void updateManifest(Consumer<ArchiveManifest.Builder> change) {
    ArchiveManifest.Builder manifest = confirmManifest().manifest().toBuilder();
    change.accept(manifest);
    if (!manifest.build().equals(archive.manifest())) {
      unconfirmedManifest = manifest.build();
      confirmManifest();
    }
  }

  /** Does nothing if the chain {@code chainId} has been pruned. */
  void updateChain(long chainId, Consumer<Chain.Builder> change) {
    updateManifest(
        manifest ->
            manifest.getChainsBuilderList().stream()
                .filter(chain -> chain.getId() == chainId)
                .forEach(change));
  }

  /** After a failure, the next increment of {@code chain} must be the same. */
  void writeIncrement(Chain chain, Increment increment) {
    createObject(ArchiveFormat.getIncrementKey(chain, increment.getNumber()), increment);
    recordIncrement(chain, increment);
    if (increment.getNumber() > 0) {
      // Any other writer of this chain stops at this increment.
      store.discardEarlierUploads(ArchiveFormat::isSnapshotKey);
    }
  }

  /** Returns the last increment of {@code reader}, once it is durable and the head names it. */
  Increment adoptLastIncrement(ChainReader reader) {
    Increment increment = reader.readLastIncrement();
    syncObject(ArchiveFormat.getIncrementKey(reader.chain(), increment.getNumber()), increment);
    recordIncrement(reader.chain(), increment);
    return increment;
  }

  private synchronized void recordIncrement(Chain chain, Increment increment) {
    // Until the manifest has a new chain, the head must name the end of the previous one.
    if (increment.getNumber() > 0) {
      head.setChainId(chain.getId()).setIncrementNumber(increment.getNumber());
      writeHead();
    }
  }

  private synchronized void writeHead() {
    head.setManifestNumber(archive.manifestNumber());
    store.replaceObject(ArchiveFormat.HEAD, ArchiveFormat.encodeObject(head.build()));
  }

  /** Makes an object durable that an earlier writer has created just before its crash. */
  private void syncObject(String key, MessageLite message) {
    var _ = store.createObject(key, ArchiveFormat.encodeObject(message));
  }

  private void createObject(String key, MessageLite message) {
    byte[] content = ArchiveFormat.encodeObject(message);
    if (!store.createObject(key, content) && !Arrays.equals(content, store.readObject(key))) {
      throw createConflictError();
    }
  }

  private BulkException createConflictError() {
    return new BulkException(
        "another 'raftgraph backup --follow' writes to "
            + store.getLocation()
            + ", so this one stops");
  }
}
