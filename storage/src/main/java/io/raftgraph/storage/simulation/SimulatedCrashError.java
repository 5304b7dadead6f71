package io.raftgraph.storage.simulation;

/** Thrown out of the file operation at which a scheduled crash interrupts the process. */
public final class SimulatedCrashError extends Error {
  SimulatedCrashError() {
    super("simulated crash", null, false, false);
  }
}
