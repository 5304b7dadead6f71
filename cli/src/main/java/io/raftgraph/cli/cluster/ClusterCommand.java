package io.raftgraph.cli.cluster;

import picocli.CommandLine.Command;

/** {@code raftgraph cluster}. */
@Command(
    name = "cluster",
    description = "Run a cluster on this machine, one process per node.",
    subcommands = {ClusterStartCommand.class, ClusterStopCommand.class})
public final class ClusterCommand {}
