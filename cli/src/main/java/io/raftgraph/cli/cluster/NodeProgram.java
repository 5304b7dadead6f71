package io.raftgraph.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.raftgraph.cli.common.ClientCredentials;
import io.raftgraph.cli.common.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes of a {@link LocalCluster} run.
 *
 * @param home an unpacked release or a built checkout; null for the classes of this process
 * @param dropsPrivileges whether nodes that root starts lose all capabilities, such as raising a
 *     thread's priority
 * @param extraClassPath entries that follow the libraries of {@code home}
 */
public record NodeProgram(
    @Nullable Path home, boolean dropsPrivileges, List<String> extraClassPath) {
  public static final NodeProgram DEFAULT = new NodeProgram(null, false, List.of());

  /** Returns the command that starts a JVM with the program's default options. */
  List<String> createJavaCommand() throws IOException {
    List<String> command = new ArrayList<>();
    // The user id stays, because another user may be unable to read the installation.
    if (dropsPrivileges && "root".equals(System.getProperty("user.name"))) {
      Collections.addAll(command, "setpriv", "--bounding-set=-all", "--inh-caps=-all");
    }
    command.add(getJavaPath());
    try (InputStream options =
        home == null
            ? requireNonNull(NodeProgram.class.getResourceAsStream("/jvm.options"))
            : Files.newInputStream(home.resolve("conf/jvm.options"))) {
      new String(options.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .forEach(command::add);
    }
    Optional<Path> archive =
        home == null
            ? ArchiveClassesCommand.findArchive()
            : Optional.of(findLibraries(home).resolve("server.jsa")).filter(Files::exists);
    archive.ifPresent(file -> command.add("-XX:SharedArchiveFile=" + file));
    return command;
  }

  /** Returns whether the release in {@code home} has the setting {@code key}. */
  public static boolean hasSetting(Path home, String key) {
    return new NodeProgram(home, false, List.of())
        .runCommand(ClientCredentials.NONE, List.of("settings"))
        .contains("\n" + key + ":");
  }

  /** Runs a {@code raftgraph} command at a low priority, and returns its output. */
  String runCommand(ClientCredentials credentials, List<String> arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                "nice",
                getJavaPath(),
                "--enable-native-access=ALL-UNNAMED",
                "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+UseParallelGC",
                "-Xmx1g",
                "-cp",
                getClassPath(),
                "io.raftgraph.cli.Main"));
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().compute("RAFTGRAPH_TOKEN", (_, _) -> credentials.token());
    builder
        .environment()
        .compute(
            "RAFTGRAPH_CA_CERTIFICATE",
            (_, _) -> Objects.toString(credentials.caCertificate(), null));
    try {
      Process process = builder.start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new CommandException(
            "'raftgraph %s' failed: %s".formatted(String.join(" ", arguments), output.strip()));
      }
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String getJavaPath() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  String getClassPath() {
    return home == null
        ? System.getProperty("java.class.path")
        : Stream.concat(Stream.of(findLibraries(home) + "/*"), extraClassPath.stream())
            .collect(Collectors.joining(":"));
  }

  private static Path findLibraries(Path home) {
    return Stream.of("lib", "target/lib")
        .map(home.toAbsolutePath()::resolve)
        .filter(Files::isDirectory)
        .findFirst()
        .orElseThrow(
            () ->
                new CommandException(
                    home
                        + " has neither lib nor target/lib; run its bin/raftgraph --version to build it"));
  }
}
