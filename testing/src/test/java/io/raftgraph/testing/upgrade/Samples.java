package io.raftgraph.testing.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.Configuration;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The golden samples of hand-written encodings. Each package with such an encoding has a class that
 * adds its samples. The fields of a sample have distinct values, so that a change of order shows.
 */
public final class Samples {
  public static final Configuration CONFIGURATION =
      new Configuration(301, List.of(1, 2, 3), List.of(4));
  public static final ResumeToken TOKEN = new ResumeToken(311, 2, 313, 314, 315);
  public static final Schema SCHEMA = Schema.newBuilder().setStrict(true).build();

  private static final int MAX_LISTED_BYTES = 128;

  private final SortedMap<String, String> textsByName = new TreeMap<>();

  /** {@code name} starts with the name of the encoding class, as in {@code Format.encodedBy}. */
  public void add(String name, byte[] bytes) {
    String text =
        bytes.length <= MAX_LISTED_BYTES
            ? HexFormat.of().formatHex(bytes)
            : bytes.length + " bytes, SHA-256 " + Hashing.sha256().hashBytes(bytes);
    assertThat(textsByName.put(name, text)).as("another sample %s", name).isNull();
  }

  public void add(String name, Consumer<WireWriter> encoder) {
    WireWriter output = new WireWriter();
    encoder.accept(output);
    add(name, output.toByteArray());
  }

  /** Adds each file that {@code writer} creates in an empty directory. */
  public void addFiles(String name, Consumer<FileSystem> writer) {
    SimulatedFileSystem fileSystem = new SimulatedFileSystem();
    writer.accept(fileSystem);
    assertThat(fileSystem.getFilePaths()).as("the files of %s", name).isNotEmpty();
    fileSystem.captureImage().files().forEach((path, content) -> add(name + " " + path, content));
  }

  boolean hasSampleOf(String className) {
    return textsByName.keySet().stream().anyMatch(name -> name.split(" ")[0].equals(className));
  }

  Stream<String> listLines() {
    return textsByName.entrySet().stream()
        .map(sample -> "sample " + sample.getKey() + " = " + sample.getValue());
  }
}
