package io.raftgraph.cli.cypher;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.raftgraph.cli.common.CommandException;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.UserInterruptException;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;

/** Runs statements and commands from a script or a terminal, each in a transaction of its own. */
final class CypherShell {
  private static final String HELP =
      """
      End each statement with a semicolon. Commands:
        :param NAME=JSON          set a parameter, as in :param key="c1"
        :format table|csv|json    set the output format
        :exit""";

  private final CypherClient client;
  private final ResultPrinter printer;
  private final ObjectNode request;
  private final StatementSplitter splitter = new StatementSplitter();
  private ResultPrinter.Format format;
  private boolean hasExited;

  /** {@code request} has the options of all statements. */
  CypherShell(
      CypherClient client, ResultPrinter printer, ObjectNode request, ResultPrinter.Format format) {
    this.client = client;
    this.printer = printer;
    this.request = request;
    this.format = format;
  }

  /** Adds the parameter of an {@code assignment} of the form NAME=JSON to {@code request}. */
  static void setParameter(ObjectNode request, String assignment) {
    String[] parts = assignment.split("=", 2);
    try {
      JsonNode value =
          CypherClient.MAPPER
              .reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
              .readTree(parts.length == 2 ? parts[1] : "");
      if (!value.isMissingNode()) {
        request.withObjectProperty("parameters").set(parts[0].strip(), value);
        return;
      }
    } catch (JsonProcessingException _) {
      // Reported below.
    }
    throw new CommandException("a parameter must be NAME=JSON, as in limit=20 or key=\"c1\"");
  }

  /** Stops at the first failure, and then returns false. The last semicolon is optional. */
  boolean runScript(BufferedReader script) throws IOException, InterruptedException {
    for (String line = script.readLine(); line != null && !hasExited; line = script.readLine()) {
      if (!handleLine(line)) {
        return false;
      }
    }
    return runStatements(splitter.takeRemainder());
  }

  /** The history stays in memory, because statements name keys. */
  void runInteractively() throws IOException, InterruptedException {
    try (Terminal terminal = TerminalBuilder.builder().provider("exec").build()) {
      LineReader reader =
          LineReaderBuilder.builder()
              .terminal(terminal)
              .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
              .option(LineReader.Option.INSERT_TAB, true)
              .build();
      printer.output().println(HELP);
      while (!hasExited) {
        try {
          String input = reader.readLine(splitter.isInsideStatement() ? "     .. " : "cypher> ");
          // Pasted text can have several lines.
          for (String line : input.lines().toList()) {
            handleLine(line);
          }
        } catch (CommandException e) {
          printer.printError(String.valueOf(e.getMessage()));
        } catch (UserInterruptException _) {
          splitter.takeRemainder();
        } catch (EndOfFileException _) {
          hasExited = true;
        }
      }
    }
  }

  private boolean handleLine(String line) throws InterruptedException {
    if (splitter.isInsideStatement() || !line.strip().startsWith(":")) {
      return runStatements(splitter.addLine(line));
    }
    String[] words = line.strip().replaceFirst(";$", "").split("\\s+", 2);
    String argument = words.length == 2 ? words[1] : "";
    switch (words[0]) {
      case ":exit", ":quit" -> hasExited = true;
      case ":help" -> printer.output().println(HELP);
      case ":param" -> setParameter(request, argument);
      case ":format" -> {
        if (!argument.matches("table|csv|json")) {
          throw new CommandException("the format must be table, csv or json");
        }
        format = ResultPrinter.Format.valueOf(argument.toUpperCase(Locale.ROOT));
      }
      default -> throw new CommandException("the commands are :param, :format, :help and :exit");
    }
    return true;
  }

  private boolean runStatements(List<String> statements) throws InterruptedException {
    for (String statement : statements) {
      JsonNode response = client.runStatement(request.put("statement", statement));
      if (!printer.printResponse(response, format)) {
        return false;
      }
      // Later follower reads see this statement's writes.
      request.set("bookmark", response.get("bookmark"));
    }
    return true;
  }
}
