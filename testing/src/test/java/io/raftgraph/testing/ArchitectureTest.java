package io.raftgraph.testing;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.File;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
  private static final List<String> MODULES =
      List.of(
          "protocol",
          "client",
          "kafka",
          "raft",
          "storage",
          "graph",
          "index",
          "cypher",
          "bolt",
          "engine",
          "server",
          "bulk",
          "bench",
          "cli",
          "testing");
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(location -> !location.contains("/test-classes/"))
          .withImportOption(location -> !location.contains("/protocol/v1/"))
          .importPackages("io.raftgraph");
  private static final String[] DETERMINISTIC_PACKAGES =
      toPackages(Stream.of("raft", "storage", "graph", "index", "cypher", "engine"));

  private static String[] toPackages(Stream<String> modules) {
    return modules.map(module -> "io.raftgraph." + module + "..").toArray(String[]::new);
  }

  @ParameterizedTest
  @CsvSource({
    "protocol, ''",
    "client, protocol",
    "kafka, protocol client",
    "raft, ''",
    "storage, ''",
    "graph, protocol storage",
    "index, protocol storage graph",
    "cypher, ''",
    "bolt, cypher",
    "engine, protocol storage graph index raft",
    "server, bolt protocol storage graph index cypher raft engine",
    "bulk, protocol client storage graph raft engine server",
    "bench, protocol client server",
    "cli, protocol storage graph engine server client bulk bench"
  })
  void moduleImportsOnlyLowerModules(String module, String lowerModules) {
    List<String> allowed = List.of((module + " " + lowerModules).split(" "));

    noClasses()
        .that()
        .resideInAnyPackage(toPackages(Stream.of(module)))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(toPackages(MODULES.stream().filter(other -> !allowed.contains(other))))
        .check(CLASSES);
  }

  /**
   * A bug in shared code would give the model the same wrong answer. The package {@code operations}
   * checks no answer, and needs the server's JSON mapping.
   */
  @Test
  void answerCheckerSharesNoCodeWithTheServer() {
    noClasses()
        .that()
        .resideInAPackage("io.raftgraph.bench..")
        .and()
        .resideOutsideOfPackage("io.raftgraph.bench.operations")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.raftgraph.server..", "io.raftgraph.bench.operations")
        .check(CLASSES);
  }

  @Test
  void packagesHaveNoDependencyCycle() {
    slices().matching("io.raftgraph.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void clientDoesNotDependOnTheApplicationsNetty() {
    noClasses()
        .that()
        .resideInAnyPackage(toPackages(Stream.of("protocol", "client")))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty..", "io.grpc.netty")
        .check(CLASSES);
  }

  @Test
  void onlyTheCypherParserPackageUsesTheParserLibrary() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.raftgraph.cypher.parser")
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("org.neo4j..", "org.antlr..")
                .and(resideOutsideOfPackage("org.neo4j.driver..")))
        .check(CLASSES);
    noClasses()
        .that()
        .resideOutsideOfPackage("io.raftgraph.bench..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.neo4j.driver..")
        .check(CLASSES);
  }

  @Test
  void simulatedCodeUsesNoClockThreadOrSocket() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callConstructor(Random.class)
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(
            Thread.class,
            ExecutorService.class,
            ScheduledExecutorService.class,
            ThreadLocalRandom.class,
            SecureRandom.class)
        .orShould()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty..", "java.net..")
        .check(CLASSES);
  }

  /** One node's wrong clock must not reach a stored timestamp or a result. */
  @Test
  void cypherReadsNoWallClock() {
    noClasses()
        .that()
        .resideInAnyPackage("io.raftgraph.cypher..", "io.raftgraph.server.cypher..")
        .should()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(InstantSource.class, "system")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Clock.class)
        .check(CLASSES);
  }

  @Test
  void simulatedCodeReachesFilesOnlyThroughTheFileSystemInterface() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .and()
        .resideOutsideOfPackage("io.raftgraph.storage.file")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(Files.class, FileChannel.class, File.class)
        .check(CLASSES);
  }
}
