package io.raftgraph.cli.admin;

import picocli.CommandLine.Command;

/** {@code raftgraph admin}. */
@Command(
    name = "admin",
    description = "Create, secure and change a cluster.",
    subcommands = {
      InitCommand.class,
    })
public final class AdminCommand {}
