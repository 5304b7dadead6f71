package io.raftgraph.testing.write;

import io.raftgraph.testing.process.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs one default cluster for all tests of a subclass. Subclasses must not run concurrently in one
 * JVM.
 */
abstract class SharedClusterBase {
  static TestCluster cluster;
  static GraphFixture graph;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = TestCluster.start(directory);
    graph = new GraphFixture(cluster);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }
}
