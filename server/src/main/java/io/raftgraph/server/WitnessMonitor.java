package io.raftgraph.server;

import io.raftgraph.engine.Engine;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.protocol.v1.Problem;
import io.raftgraph.server.config.NodeDirectories;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Recreates the witness after a program such as systemd-logind has cleaned its tmpfs. Without it,
 * the next restart of the process would count as a reboot. Owned by the control loop.
 */
final class WitnessMonitor {
  private static final long CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private final Engine engine;
  private final NodeDirectories directories;
  private final EngineLoop loop;
  private List<Problem> problems = List.of();

  private WitnessMonitor(Engine engine, NodeDirectories directories) {
    this.engine = engine;
    this.directories = directories;
    this.loop = engine.getNode().getControlLoop();
  }

  /** Called before the loops run. */
  static void install(Engine engine, NodeDirectories directories) {
    WitnessMonitor monitor = new WitnessMonitor(engine, directories);
    engine.getNode().addProblemSource(() -> monitor.problems);
    monitor.finishCheck(List.of());
  }

  private void startCheck() {
    loop.runInBackground(
        Platform.Pool.IO,
        () -> {
          directories.restoreWitnessDirectory();
          engine.getStorage().restoreWitness();
          return List.<Problem>of();
        },
        this::finishCheck,
        failure -> finishCheck(List.of(createProblem(failure))));
  }

  private void finishCheck(List<Problem> foundProblems) {
    problems = foundProblems;
    loop.scheduleAligned(CHECK_INTERVAL_NS, this::startCheck);
  }

  private Problem createProblem(Exception failure) {
    return Problem.newBuilder()
        .setSeverity(Problem.Severity.WARNING)
        .setDescription(
            "Node %d cannot restore its witness in %s, so its replicas must recover after its next restart: %s"
                .formatted(loop.getNodeId(), directories.getWitnessDirectory(), failure))
        .setRemedy("Create that directory for the node's user.")
        .build();
  }
}
