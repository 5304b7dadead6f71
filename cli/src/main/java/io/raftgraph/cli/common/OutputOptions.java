package io.raftgraph.cli.common;

import static io.raftgraph.server.json.ControlCharacters.escapeControls;
import static io.raftgraph.server.json.ControlCharacters.escapeLines;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.Message;
import io.raftgraph.server.json.ProtoJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Map;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code --format} option, and the output of the command that includes it. */
public final class OutputOptions {
  public enum Format {
    TEXT,
    JSON
  }

  @Spec(Spec.Target.MIXEE)
  CommandSpec command = CommandSpec.create();

  @Option(
      names = "--format",
      paramLabel = "text|json",
      description = "Output format. Default: text.")
  Format format = Format.TEXT;

  public boolean isJson() {
    return format == Format.JSON;
  }

  public PrintWriter getWriter() {
    return command.commandLine().getOut();
  }

  /** Returns the writer for progress and warnings. */
  public PrintWriter getErrorWriter() {
    return command.commandLine().getErr();
  }

  /** Prints {@code message} as JSON: on one line with {@code --format json}, otherwise indented. */
  public void printMessage(Message message) {
    printMessage(message, () -> escapeLines(ProtoJson.toIndentedText(message)));
  }

  /** Prints {@code message} with {@code --format json}, and otherwise {@code text}. */
  public void printMessage(Message message, Supplier<String> text) {
    getWriter().println(isJson() ? escapeControls(ProtoJson.toText(message)) : text.get());
  }

  /** Prints {@code fields} as an object with {@code --format json}, and otherwise {@code text}. */
  public void printFields(Map<String, ?> fields, Supplier<String> text) throws IOException {
    getWriter()
        .println(
            isJson() ? escapeControls(new ObjectMapper().writeValueAsString(fields)) : text.get());
  }

  /** Returns an exception that prints {@code message} and exits with code 2. */
  public ParameterException createUsageError(String message) {
    return new ParameterException(command.commandLine(), message);
  }
}
