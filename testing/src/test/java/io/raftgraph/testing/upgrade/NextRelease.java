package io.raftgraph.testing.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.raftgraph.cli.cluster.NodeProgram;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;

/**
 * Builds a release with one more feature level, from this checkout and {@code next-release.edits}.
 */
final class NextRelease {
  private static final Path CHECKOUT = Path.of("..");
  private static final Pattern FILE_START = Pattern.compile("^@ ", Pattern.MULTILINE);
  private static final Pattern EDIT =
      Pattern.compile("^- (.*)\\n((?:\\+.*\\n)+)", Pattern.MULTILINE);

  private NextRelease() {}

  /** Compiles the edited files in {@code home}. All other classes are those of this process. */
  static NodeProgram build(Path home) throws IOException {
    String classPath = System.getProperty("java.class.path");
    Path classes = Files.createDirectories(home.resolve("classes"));
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", classes.toString()));
    String edits =
        Resources.toString(Resources.getResource(NextRelease.class, "next-release.edits"), UTF_8);
    for (String section : FILE_START.splitAsStream(edits).skip(1).toList()) {
      Path source = CHECKOUT.resolve(section.lines().findFirst().orElseThrow());
      arguments.add(
          Files.writeString(home.resolve(source.getFileName()), applyEdits(source, section))
              .toString());
    }
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(null, errors, errors, arguments.toArray(String[]::new));
    assertThat(exitCode).as(errors.toString(UTF_8)).isZero();
    Files.createDirectories(home.resolve("lib"));
    Files.copy(
        CHECKOUT.resolve("conf/jvm.options"),
        Files.createDirectories(home.resolve("conf")).resolve("jvm.options"));
    return new NodeProgram(home, false, List.of(classes.toString(), classPath));
  }

  private static String applyEdits(Path source, String section) throws IOException {
    String text = Files.readString(source);
    for (MatchResult edit : EDIT.matcher(section).results().toList()) {
      assertThat(text.split(Pattern.quote(edit.group(1)), -1).length - 1)
          .as("occurrences of '%s' in %s; update next-release.edits", edit.group(1), source)
          .isOne();
      text = text.replace(edit.group(1), edit.group(2).replaceAll("(?m)^\\+", ""));
    }
    return text;
  }
}
