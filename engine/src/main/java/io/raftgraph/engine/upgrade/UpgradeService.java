package io.raftgraph.engine.upgrade;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.raftgraph.engine.metadata.StatusService;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.wire.FeatureRange;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.LevelPromise;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.FinalizeUpgradeRequest;
import io.raftgraph.storage.file.FileSystem;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Installs this package on a node. */
public final class UpgradeService {
  private UpgradeService() {}

  /**
   * Throws CONDITION_FAILED unless {@code range} contains the level that the data directory has
   * promised, and that of its stored {@code map}. Blocks.
   */
  public static void checkDataDirectory(
      FileSystem fileSystem, Optional<ClusterMap> map, FeatureRange range) {
    IntStream.of(PromiseFile.readLevel(fileSystem), map.map(FeatureRange::getLevel).orElse(0))
        .filter(level -> level > 0)
        .forEach(level -> range.requireLevel("the data directory", level));
  }

  public static void install(EngineLoop loop, Replicas replicas, StatusService statusService) {
    Topology topology = loop.getTopology();
    Platform platform = loop.getNode().getPlatform();
    FeatureRange range = loop.getNode().getConfig().featureRange();
    GroupLevels groupLevels = new GroupLevels(topology, replicas, range, loop, platform::halt);
    topology.addListener(groupLevels);
    replicas.addListener(groupLevels);
    loop.getEndpoints()
        .register(
            FinalizeUpgradeRequest.class,
            (_, context) ->
                statusService.collectStatus(
                    new Finalization(
                            loop.getCalls(), topology.getMetadataShard(), loop::getNowNs, context)
                        ::start));
    loop.getCalls()
        .register(
            MessageType.PROMISE_FEATURE_LEVEL,
            (caller, request) -> {
              int level = request.readMessage(LevelPromise.parser()).getLevel();
              range.requireLevel("the request", level);
              loop.runInBackground(
                  Platform.Pool.IO,
                  Executors.callable(
                      () -> PromiseFile.raiseLevel(platform.getFileSystem(), level), level),
                  _ -> caller.reply(),
                  failure ->
                      caller.fail(
                          ErrorCode.UNAVAILABLE,
                          "cannot store the promise: " + failure.getMessage()));
            });
    if (loop.getIndex() == 0) {
      registerGauges(loop.getMeterRegistry(), topology, range);
    }
  }

  private static void registerGauges(
      MeterRegistry registry, Topology topology, FeatureRange range) {
    AtomicInteger level = new AtomicInteger(topology.getFeatureLevel());
    topology.addListener(
        new Topology.Listener() {
          @Override
          public void onMapChanged() {
            level.set(topology.getFeatureLevel());
          }
        });
    Gauge.builder("raftgraph.feature.level", level::get).register(registry);
    Gauge.builder("raftgraph.feature.level.supported", range::max).register(registry);
  }
}
