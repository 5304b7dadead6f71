package io.raftgraph.cli.bench;

import picocli.CommandLine.Command;

/** Groups the benchmarks. */
@Command(
    name = "bench",
    description = "Runs a benchmark and checks its answers.",
    subcommands = {
      PaymentsCommand.class,
      LoadCommand.class,
    })
public final class BenchCommand {}
