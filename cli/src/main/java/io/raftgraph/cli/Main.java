package io.raftgraph.cli;

import static io.raftgraph.server.json.ControlCharacters.escapeControls;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.cli.admin.AdminCommand;
import io.raftgraph.cli.admin.ServerCommand;
import io.raftgraph.cli.admin.SettingsCommand;
import io.raftgraph.cli.admin.StatusCommand;
import io.raftgraph.cli.bench.BenchCommand;
import io.raftgraph.cli.bench.DemoCommand;
import io.raftgraph.cli.bulk.BackupCommand;
import io.raftgraph.cli.bulk.ExportCommand;
import io.raftgraph.cli.bulk.ImportCommand;
import io.raftgraph.cli.bulk.RestoreCommand;
import io.raftgraph.cli.cluster.ClusterCommand;
import io.raftgraph.cli.common.BlockingOutputStream;
import io.raftgraph.cli.common.CommandException;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.cli.common.StandardOutput;
import io.raftgraph.cli.cypher.CypherCommand;
import io.raftgraph.cli.maintenance.VerifyCommand;
import io.raftgraph.cli.request.CallCommand;
import io.raftgraph.cli.request.FindPathsCommand;
import io.raftgraph.cli.request.GetCommand;
import io.raftgraph.cli.request.MultiReadCommand;
import io.raftgraph.cli.request.ScanCommand;
import io.raftgraph.cli.request.SubgraphCommand;
import io.raftgraph.cli.request.TraverseCommand;
import io.raftgraph.cli.request.WriteCommand;
import io.raftgraph.cli.schema.SchemaCommand;
import io.raftgraph.cli.stream.GroupCommand;
import io.raftgraph.cli.stream.StreamCommand;
import io.raftgraph.client.Elements;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.server.LibraryPreloader;
import io.raftgraph.server.config.ConfigurationException;
import io.raftgraph.server.config.FileErrors;
import io.raftgraph.server.config.HostPort;
import io.raftgraph.server.json.ProtoJson;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/** The {@code raftgraph} command. Exit codes: 0 success, 1 failure, 2 usage. */
@Command(
    name = "raftgraph",
    description = "A sharded graph database whose Raft logs are its change streams.",
    mixinStandardHelpOptions = true,
    versionProvider = Main.VersionProvider.class,
    sortOptions = false,
    usageHelpWidth = 100,
    scope = ScopeType.INHERIT)
public final class Main {
  /** The subcommands, in the order of the help text. */
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          ServerCommand.class,
          StatusCommand.class,
          WriteCommand.class,
          GetCommand.class,
          TraverseCommand.class,
          FindPathsCommand.class,
          SubgraphCommand.class,
          ScanCommand.class,
          MultiReadCommand.class,
          CypherCommand.class,
          StreamCommand.class,
          GroupCommand.class,
          SchemaCommand.class,
          ImportCommand.class,
          ExportCommand.class,
          CallCommand.class,
          VerifyCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          BenchCommand.class,
          AdminCommand.class,
          SettingsCommand.class,
          CommandLine.HelpCommand.class);

  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  private Main() {}

  public static void main(String[] arguments) {
    // Some locales format the numbers in ids and messages with other digits than ASCII.
    Locale.setDefault(Locale.Category.FORMAT, Locale.ROOT);
    for (int index = 0; index < arguments.length; index++) {
      // The JVM replaces the bytes that it cannot decode, which would merge different keys.
      if (arguments[index].indexOf(REPLACEMENT_CHARACTER) >= 0) {
        openWriter(FileDescriptor.err)
            .printf(
                "error: argument %d is not valid text in the locale's encoding, %s; set LC_ALL to an installed locale with the argument's encoding. To pass U+FFFD itself, escape it in --json%n",
                index + 1, System.getProperty("native.encoding"));
        System.exit(CommandLine.ExitCode.USAGE);
      }
    }
    if (arguments.length > 0 && arguments[0].equals("server")) {
      LibraryPreloader.startThreads();
    }
    System.exit(execute(new StandardOutput(), openWriter(FileDescriptor.err), arguments));
  }

  /** Runs one command, and returns its exit code. */
  public static int execute(PrintWriter output, PrintWriter errorOutput, String... arguments) {
    CommandLine commandLine = new CommandLine(new Main());
    selectCommands(arguments).forEach(commandLine::addSubcommand);
    int exitCode =
        commandLine
            .setOut(output)
            .setErr(errorOutput)
            // An argument that starts with '@' is data, such as a key.
            .setExpandAtFiles(false)
            // picocli would take the value of --key=-h1 for the option -h.
            .setAllowOptionsAsOptionParameters(
                Arrays.stream(arguments)
                    .anyMatch(argument -> argument.matches("(?s)--[\\w-]+=-.*")))
            .setExecutionStrategy(
                parseResult -> {
                  requireOptionValues(parseResult.asCommandLineList().getLast(), arguments);
                  requireListItems(parseResult.asCommandLineList().getLast());
                  return new CommandLine.RunLast().execute(parseResult);
                })
            .setCaseInsensitiveEnumValuesAllowed(true)
            .registerConverter(Duration.class, createConverter(Setting::parseDuration))
            .registerConverter(HostPort.class, createConverter(HostPort::parse))
            .registerConverter(VertexId.class, createConverter(Main::parseVertexId))
            .setParameterExceptionHandler(Main::reportUsageError)
            .setExecutionExceptionHandler(Main::reportFailure)
            .execute(arguments);
    // This flushes. A PrintWriter reports a failure in no other way.
    if (output.checkError() && exitCode == CommandLine.ExitCode.OK) {
      errorOutput.println("error: the command ran, but cannot write to standard output");
      exitCode = CommandLine.ExitCode.SOFTWARE;
    }
    errorOutput.flush();
    return exitCode;
  }

  /** Replaces the check that {@code setAllowOptionsAsOptionParameters} disables for all options. */
  private static void requireOptionValues(CommandLine command, String[] arguments) {
    var optionsByName = command.getCommandSpec().optionsMap();
    for (int index = 0; index + 1 < arguments.length && !arguments[index].equals("--"); index++) {
      var option = optionsByName.get(arguments[index]);
      if (option != null
          && option.arity().min() > 0
          && optionsByName.containsKey(arguments[index + 1].split("=", 2)[0])) {
        throw new ParameterException(
            command,
            "Expected parameter for option '%s' but found '%s'"
                .formatted(arguments[index], arguments[index + 1]));
      }
    }
  }

  /** picocli splits a value of only commas into an empty list, which would select everything. */
  private static void requireListItems(CommandLine command) {
    for (var option : command.getParseResult().matchedOptions()) {
      for (String value : option.originalStringValues()) {
        if (!option.splitRegex().isEmpty() && value.matches(",+")) {
          throw new ParameterException(
              command,
              "%s must list at least one item, but is '%s'".formatted(option.longestName(), value));
        }
      }
    }
  }

  /** Returns only the named subcommand if there is one, because picocli inspects each at start. */
  private static List<Class<?>> selectCommands(String[] arguments) {
    for (Class<?> command : COMMANDS) {
      if (arguments.length > 0
          && command != CommandLine.HelpCommand.class
          && command.getAnnotation(Command.class).name().equals(arguments[0])) {
        return List.of(command);
      }
    }
    return COMMANDS;
  }

  private static PrintWriter openWriter(FileDescriptor descriptor) {
    return new PrintWriter(new BlockingOutputStream(descriptor), true, UTF_8);
  }

  private static <T> CommandLine.ITypeConverter<T> createConverter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException e) {
        throw new CommandLine.TypeConversionException(e.getMessage());
      }
    };
  }

  private static VertexId parseVertexId(String text) {
    String[] parts = text.split(":", 2);
    if (parts.length != 2) {
      throw new IllegalArgumentException("expected LABEL:KEY");
    }
    return Elements.createVertexId(parts[0], parts[1]);
  }

  private static int reportUsageError(ParameterException error, String[] arguments) {
    CommandLine command = error.getCommandLine();
    command.getErr().println("error: " + error.getMessage());
    if (command.getSubcommands().isEmpty()) {
      CommandLine.UnmatchedArgumentException.printSuggestions(error, command.getErr());
      command
          .getErr()
          .println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for usage.");
    } else {
      command.usage(command.getErr());
    }
    return CommandLine.ExitCode.USAGE;
  }

  private static int reportFailure(
      Exception failure, CommandLine command, CommandLine.ParseResult parseResult) {
    PrintWriter errorOutput = command.getErr();
    switch (failure) {
      case RaftGraphException error -> {
        errorOutput.println("error: " + escapeControls(String.valueOf(error.getMessage())));
        var format = command.getCommandSpec().findOption("--format");
        if (format != null && format.getValue() == OutputOptions.Format.JSON) {
          command.getOut().println(escapeControls(ProtoJson.toErrorText(error.getDetail())));
        }
      }
      case CommandException _, BulkException _, ConfigurationException _ ->
          errorOutput.println("error: " + failure.getMessage());
      case IOException error -> errorOutput.println("error: " + FileErrors.describeFailure(error));
      case UncheckedIOException error ->
          errorOutput.println(
              "error: " + FileErrors.describeFailure(Objects.requireNonNull(error.getCause())));
      case CompletionException _ when failure.getCause() instanceof Exception cause ->
          reportFailure(cause, command, parseResult);
      default -> failure.printStackTrace(errorOutput);
    }
    return CommandLine.ExitCode.SOFTWARE;
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"raftgraph " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}
