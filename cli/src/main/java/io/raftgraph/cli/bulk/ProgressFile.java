package io.raftgraph.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.hash.Hashing;
import io.raftgraph.cli.common.CommandException;
import io.raftgraph.storage.file.PrivateFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Records how many leading rows of an import have a final result, for {@code --resume}. */
final class ProgressFile {
  private static final int FORMAT_VERSION = 2;

  /** The content of the file. The sum of {@code totals} is the number of rows to skip. */
  record SavedProgress(
      int formatVersion, String fingerprint, ImportTotals totals, long rejectsBytes) {}

  private final Path path;
  private final String fingerprint;
  private final PrintWriter errorOutput;
  private boolean hasWarned;

  /** Progress is valid only for equal {@code inputs}, {@code options} and {@code historyId}. */
  ProgressFile(
      Path path, List<Path> inputs, MappingOptions options, long historyId, PrintWriter errorOutput)
      throws IOException {
    this.path = path;
    this.errorOutput = errorOutput;
    StringBuilder identity =
        new StringBuilder().append(historyId).append(options.describeConversion());
    for (Path input : inputs) {
      identity.append(
          List.of(input.toRealPath(), Files.size(input), Files.getLastModifiedTime(input)));
    }
    fingerprint = Hashing.sha256().hashString(identity, UTF_8).toString();
  }

  /** Returns empty if there is no file, as after a crash before the first save. */
  Optional<SavedProgress> loadProgress() throws IOException {
    if (!Files.exists(path)) {
      errorOutput.println("There is no " + path + "; starting at the first row.");
      return Optional.empty();
    }
    SavedProgress saved;
    try {
      saved = JsonLinesTable.MAPPER.readValue(Files.readAllBytes(path), SavedProgress.class);
    } catch (JsonProcessingException _) {
      throw new CommandException(path + " is damaged; run the import without --resume");
    }
    if (saved.formatVersion != FORMAT_VERSION || !fingerprint.equals(saved.fingerprint)) {
      throw new CommandException(
          path
              + " belongs to other files, other options, another cluster or another release; run the import without --resume");
    }
    errorOutput.println("Resuming after " + saved.totals.getRowCount() + " rows.");
    return Optional.of(saved);
  }

  /** A failure is only a warning, because an import can always be repeated from the start. */
  void saveProgress(ImportTotals totals, long rejectsBytes) {

    try {
      PrivateFiles.replaceFile(
          path,
          JsonLinesTable.MAPPER.writeValueAsBytes(
              new SavedProgress(FORMAT_VERSION, fingerprint, totals, rejectsBytes)));

    } catch (IOException e) {
      if (!hasWarned) {
        errorOutput.println("warning: cannot save progress; choose another --progress-file: " + e);
      }
      hasWarned = true;
    }
  }

  void deleteFile() throws IOException {
    Files.deleteIfExists(path);
  }
}
