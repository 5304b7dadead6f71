package io.raftgraph.cli.bulk;

import io.raftgraph.bulk.archive.Archive;
import io.raftgraph.bulk.archive.restore.RestorePoint;
import io.raftgraph.bulk.archive.store.ObjectStore;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The option that selects a state of an archive. */
final class TimeOption {
  static final class TimeConverter implements CommandLine.ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      try {
        return OffsetDateTime.parse(text).toInstant().toEpochMilli();
      } catch (DateTimeException | ArithmeticException e) {
        throw new CommandLine.TypeConversionException(
            "expected an ISO 8601 time with an offset, such as 2027-01-10T08:30:00Z");
      }
    }
  }

  @Option(
      names = "--until",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description =
          "For an archive: an ISO 8601 time, such as 2027-01-10T08:30:00Z. Default: its end.")
  @Nullable Long timeMs;

  /** The state at a given time is exact without the archive's last files. */
  Archive openArchive(ObjectStore store) {
    return timeMs == null ? Archive.openComplete(store) : Archive.open(store);
  }

  RestorePoint findPoint(Archive archive) {
    return timeMs == null ? RestorePoint.findLatest(archive) : RestorePoint.findAt(archive, timeMs);
  }
}
