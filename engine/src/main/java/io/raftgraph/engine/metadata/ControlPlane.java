package io.raftgraph.engine.metadata;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;

/** Installs the services of this package on a node. */
public final class ControlPlane {
  private ControlPlane() {}

  public static void install(Node node, MetadataImage image) {
    for (EngineLoop loop : node.getLoops()) {
      loop.getServices().add(MetadataStore.class, new MetadataStore(loop, image));
      loop.getServices().add(StatusService.class, new StatusService(loop));
    }
    EngineLoop controlLoop = node.getControlLoop();
    controlLoop
        .getServices()
        .add(
            VersionAnnouncer.class,
            new VersionAnnouncer(controlLoop, new MetadataSync(controlLoop, image)));
  }
}
