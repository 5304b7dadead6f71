package io.raftgraph.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Runs the {@code main} method of a test in a JVM with its own resource limits. */
record ChildJvm(List<String> commandPrefix) {
  private static final String JAVA =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();

  static ChildJvm createWithDescriptorLimit(int descriptorCount) {
    return new ChildJvm(
        List.of("sh", "-c", "ulimit -n " + descriptorCount + " && exec \"$@\"", "sh", JAVA));
  }

  static ChildJvm createWithHeapLimit(int heapMebibytes) {
    return new ChildJvm(List.of(JAVA, "-Xmx" + heapMebibytes + "m"));
  }

  /** Runs {@code mainClass} with the argument {@code directory}, and requires exit code 0. */
  void runMain(Class<?> mainClass, Path directory) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(commandPrefix);
    Collections.addAll(
        command,
        "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
        "-cp",
        System.getProperty("java.class.path"),
        mainClass.getName(),
        directory.toString());
    Path outputFile = directory.resolve("output");
    Process child =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    assertThat(child.waitFor()).as(Files.readString(outputFile)).isZero();
  }
}
