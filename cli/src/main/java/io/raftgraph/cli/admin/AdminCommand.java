package io.raftgraph.cli.admin;

import io.raftgraph.cli.activity.LoadReportCommand;
import io.raftgraph.cli.activity.ReadsCommand;
import io.raftgraph.cli.cluster.ArchiveClassesCommand;
import io.raftgraph.cli.maintenance.TtlCommand;
import io.raftgraph.cli.membership.AddNodeCommand;
import io.raftgraph.cli.membership.ConfirmDiskCommand;
import io.raftgraph.cli.membership.DrainCommand;
import io.raftgraph.cli.membership.FinalizeCommand;
import io.raftgraph.cli.membership.RebalanceCommand;
import io.raftgraph.cli.membership.RemoveNodeCommand;
import io.raftgraph.cli.membership.ReplaceNodeCommand;
import io.raftgraph.cli.membership.SafeToStopCommand;
import io.raftgraph.cli.membership.TransferLeaderCommand;
import io.raftgraph.cli.security.CertificatesCommand;
import io.raftgraph.cli.security.TokenCommand;
import picocli.CommandLine.Command;

/** {@code raftgraph admin}. */
@Command(
    name = "admin",
    description = "Create, secure and change a cluster.",
    subcommands = {
      AllowInitCommand.class,
      InitCommand.class,
      TtlCommand.class,
      AddNodeCommand.class,
      DrainCommand.class,
      RemoveNodeCommand.class,
      ReplaceNodeCommand.class,
      RebalanceCommand.class,
      TransferLeaderCommand.class,
      SafeToStopCommand.class,
      FinalizeCommand.class,
      RetentionCommand.class,
      ConfirmDiskCommand.class,
      ReadsCommand.class,
      LoadReportCommand.class,
      ForceLeaderCommand.class,
      CertificatesCommand.class,
      TokenCommand.class,
      ArchiveClassesCommand.class,
    })
public final class AdminCommand {}
