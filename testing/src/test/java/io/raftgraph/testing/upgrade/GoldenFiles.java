package io.raftgraph.testing.upgrade;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The golden files of all feature levels. {@code level-N.txt} holds the lines that the released
 * level N has added, and never changes. Only {@code level-N.unreleased.txt} is regenerated.
 */
record GoldenFiles(Path directory, int maxLevel) {
  private boolean isReleased() {
    return Files.exists(getReleasedFile(maxLevel));
  }

  /** Returns what keeps the golden files from matching the {@code actualLines} of this build. */
  List<String> findMismatches(Set<String> actualLines) throws IOException {
    Set<String> releasedLines = readReleasedLines();
    Set<String> addedLines = Sets.difference(actualLines, releasedLines);
    List<String> mismatches = new ArrayList<>();
    Sets.difference(releasedLines, actualLines)
        .forEach(
            line ->
                mismatches.add(
                    "a released format has changed; keep it, and add the new one: " + line));
    if (isReleased()) {
      addedLines.forEach(
          line ->
              mismatches.add(
                  "level "
                      + maxLevel
                      + " is released, so raise FeatureRange.SUPPORTED for: "
                      + line));
      return mismatches;
    }
    addedLines.stream()
        .filter(
            line ->
                line.contains(" since level ") && !line.contains(" since level " + maxLevel + " "))
        .forEach(
            line -> mismatches.add("a new type or key must have level " + maxLevel + ": " + line));
    Sets.symmetricDifference(addedLines, readLines(getUnreleasedFile()))
        .forEach(
            line ->
                mismatches.add(
                    "if this change is intended, run bin/update-formats: "
                        + (addedLines.contains(line) ? "+ " : "- ")
                        + line));
    return mismatches;
  }

  void updateUnreleasedFile(Set<String> actualLines) throws IOException {
    if (!isReleased()) {
      Files.write(
          getUnreleasedFile(), new TreeSet<>(Sets.difference(actualLines, readReleasedLines())));
    }
  }

  private Set<String> readReleasedLines() throws IOException {
    Set<String> lines = new TreeSet<>();
    for (int level = 1; level <= maxLevel; level++) {
      if (level < maxLevel || isReleased()) {
        lines.addAll(Files.readAllLines(getReleasedFile(level)));
      }
    }
    return lines;
  }

  private Path getReleasedFile(int level) {
    return directory.resolve("level-" + level + ".txt");
  }

  private Path getUnreleasedFile() {
    return directory.resolve("level-" + maxLevel + ".unreleased.txt");
  }

  private static Set<String> readLines(Path file) throws IOException {
    return new TreeSet<>(Files.exists(file) ? Files.readAllLines(file) : List.of());
  }
}
