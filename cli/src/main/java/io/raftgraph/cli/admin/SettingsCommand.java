package io.raftgraph.cli.admin;

import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.server.config.ServerSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code raftgraph settings}. */
@Command(name = "settings", description = "List every node setting with its default.")
public final class SettingsCommand implements Runnable {
  @Spec CommandSpec command = CommandSpec.create();

  @Override
  public void run() {
    for (Setting<?> setting : ServerSettings.listDefinitions()) {
      command
          .commandLine()
          .getOut()
          .printf("# %s%n%s: %s%n%n", setting.description(), setting.key(), setting.defaultText());
    }
  }
}
