package io.raftgraph.comparisons;

import io.raftgraph.comparisons.etcd.EtcdComparison;
import io.raftgraph.comparisons.jraft.JRaftComparison;
import io.raftgraph.comparisons.neo4j.Neo4jComparison;
import io.raftgraph.comparisons.postgres.PostgresComparison;
import io.raftgraph.engine.runtime.Setting;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of the scripts in the {@code comparisons} directory. */
@Command(
    name = "comparisons",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {
      PostgresComparison.class,
      JRaftComparison.class,
      EtcdComparison.class,
      Neo4jComparison.class
    })
public final class Comparisons {
  private Comparisons() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Comparisons())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .registerConverter(Duration.class, Setting::parseDuration)
            .execute(arguments));
  }
}
