package io.raftgraph.bulk.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.HistoryCheck;
import io.raftgraph.bulk.input.InputFile;
import io.raftgraph.bulk.layout.ColumnMapping;
import io.raftgraph.bulk.lookup.DerivedKeys;
import io.raftgraph.bulk.table.JsonLinesTable;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.RoutingResponse;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.storage.file.PrivateFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Records how many leading rows of an import have a final result, for {@code --resume}. */
public final class ProgressFile {
  private static final int FORMAT_VERSION = 4;

  /** Has no batch, and may have the value of the former option {@code --equal-values}. */
  private static final int RELEASE_0_3_FORMAT_VERSION = 3;

  /** Also has no epoch, and counts the rows of an export after those of all vertex files. */
  private static final int RELEASE_0_2_FORMAT_VERSION = 2;

  /** The content of the file. The sum of {@code totals} is the number of rows to skip. */
  public record SavedProgress(
      int formatVersion,
      String fingerprint,
      ImportTotals totals,
      long rejectsBytes,
      long writerEpoch,
      long recoveryPlanId,
      @Nullable String batch,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String equalValues) {
    public String resolveBatch() {
      return Objects.requireNonNullElse(batch, DerivedKeys.LEGACY_BATCH);
    }
  }

  private final Path path;
  private final String fingerprint;

  /** Not part of {@link #fingerprint}, so that a run with another value still fences this one. */
  private @Nullable String batch;

  private final PrintWriter errorOutput;
  private final boolean mayMixExportsAndTables;
  private final long writerEpoch;

  /** Not part of {@link #fingerprint} either, for the same reason. */
  private final HistoryCheck history;

  private boolean hasWarned;

  /** Progress is valid only for equal {@code inputs}, {@code options} and history ids. */
  public ProgressFile(
      Path path,
      List<Path> inputs,
      ColumnMapping options,
      RoutingResponse routing,
      PrintWriter errorOutput)
      throws IOException {
    this.path = PrivateFiles.resolveLinks(path);
    this.errorOutput = errorOutput;
    batch = options.batch();
    history =
        new HistoryCheck(
            routing.getClusterMap(),
            "repeat the command with --resume, which starts at the first row");
    StringBuilder identity =
        new StringBuilder()
            .append(routing.getClusterMap().getHistoryId())
            .append(options.describeConversion());
    for (Path input : inputs) {
      identity.append(
          List.of(input.toRealPath(), Files.size(input), Files.getLastModifiedTime(input)));
    }
    fingerprint = Hashing.sha256().hashString(identity, UTF_8).toString();
    mayMixExportsAndTables =
        options.getMappedFiles().isEmpty()
            && inputs.size() > 1
            && inputs.stream().map(InputFile::new).anyMatch(JsonLinesTable::isJsonLines);
    // The time orders the runs if the file is lost, and the file orders them if a clock is wrong.
    long timeMs =
        routing.getClusterTimeMs() == 0 ? System.currentTimeMillis() : routing.getClusterTimeMs();
    writerEpoch = Math.max(timeMs, readSavedEpoch() + 1);
  }

  /** Returns the fields with which this run's requests fence those of earlier runs. */
  WriteRequest createWriterFields() {
    return WriteRequest.newBuilder()
        .setWriterId(HashCode.fromString(fingerprint).asLong() | 1)
        .setWriterEpoch(writerEpoch)
        .build();
  }

  HistoryCheck getHistoryCheck() {
    return history;
  }

  /** Returns 0 unless the file holds the progress of this import. */
  private long readSavedEpoch() {
    try {
      JsonNode saved = JsonLinesTable.MAPPER.readTree(Files.readAllBytes(path));
      return fingerprint.equals(saved.path("fingerprint").asText())
          ? saved.path("writer_epoch").asLong()
          : 0;
    } catch (IOException _) {
      return 0;
    }
  }

  /**
   * Returns empty if there is no file, as after a crash before the first save. Later saves keep the
   * loaded batch.
   */
  public Optional<SavedProgress> loadProgress() throws IOException {
    if (!Files.exists(path)) {
      errorOutput.println("There is no " + path + "; starting at the first row.");
      return Optional.empty();
    }
    SavedProgress saved;
    try {
      saved = JsonLinesTable.MAPPER.readValue(Files.readAllBytes(path), SavedProgress.class);
    } catch (JsonProcessingException _) {
      throw new BulkException(path + " is damaged; run the import without --resume");
    }
    if (saved.equalValues != null) {
      throw new BulkException(
          path
              + " belongs to an import with --equal-values, which only release 0.3.0 can complete");
    }
    boolean isCompatible =
        saved.formatVersion == FORMAT_VERSION
            || saved.formatVersion == RELEASE_0_3_FORMAT_VERSION
            || (saved.formatVersion == RELEASE_0_2_FORMAT_VERSION && !mayMixExportsAndTables);
    boolean hasOtherBatch = batch != null && !batch.equals(saved.resolveBatch());
    if (!isCompatible || hasOtherBatch || !fingerprint.equals(saved.fingerprint)) {
      throw new BulkException(
          path
              + " belongs to other files, other options, another cluster or another release; run the import without --resume");
    }
    batch = saved.resolveBatch();
    // A file of release 0.4.0 has no plan id, so it may be older than any plan.
    if (saved.recoveryPlanId != HistoryCheck.getPlanId(history.map())) {
      errorOutput.println(
          "admin force-leader may have lost the rows that "
              + path
              + " counts; starting at the first row.");
      return Optional.of(createProgress(new ImportTotals(), 0));
    }
    errorOutput.println("Resuming after " + saved.totals.getRowCount() + " rows.");
    return Optional.of(saved);
  }

  /** An I/O error is only a warning, because an import can be repeated from the start. */
  public void saveProgress(ImportTotals totals, long rejectsBytes) {
    requireLatestRun();
    try {
      PrivateFiles.replaceFile(
          path, JsonLinesTable.MAPPER.writeValueAsBytes(createProgress(totals, rejectsBytes)));

    } catch (IOException e) {
      if (!hasWarned) {
        errorOutput.println("warning: cannot save progress; choose another --progress-file: " + e);
      }
      hasWarned = true;
    }
  }

  private SavedProgress createProgress(ImportTotals totals, long rejectsBytes) {
    return new SavedProgress(
        FORMAT_VERSION,
        fingerprint,
        totals,
        rejectsBytes,
        writerEpoch,
        HistoryCheck.getPlanId(history.map()),
        Objects.requireNonNullElse(batch, DerivedKeys.DEFAULT_BATCH),
        null);
  }

  public void deleteFile() throws IOException {
    requireLatestRun();
    Files.deleteIfExists(path);
  }

  /** A later run may have rewritten earlier rows, so this run's row count no longer holds. */
  private void requireLatestRun() {
    if (readSavedEpoch() > writerEpoch) {
      throw new RaftGraphException(
          ErrorCode.FENCED, path + " has a writer_epoch above " + writerEpoch);
    }
  }
}
