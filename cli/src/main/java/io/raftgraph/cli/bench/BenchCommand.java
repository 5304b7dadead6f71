package io.raftgraph.cli.bench;

import picocli.CommandLine.Command;

/** Groups the benchmarks. */
@Command(
    name = "bench",
    description = "Runs a benchmark and checks its answers.",
    subcommands = {
      PaymentsCommand.class,
      ReconnectCommand.class,
      RepairCommand.class,
      LoadCommand.class,
      OperationsCommand.class,
      ShapesCommand.class,
      HubCommand.class,
    })
public final class BenchCommand {}
