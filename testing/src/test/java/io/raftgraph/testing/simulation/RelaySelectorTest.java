package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.LoggerFactory;

class RelaySelectorTest {
  private final Logger logger =
      (Logger) LoggerFactory.getLogger("io.raftgraph.engine.runtime.RelaySelector");
  private final ListAppender<ILoggingEvent> warnings = new ListAppender<>();
  private final ScriptedShard shard = new ScriptedShard(Map.of());

  @BeforeEach
  void captureWarnings() {
    warnings.start();
    logger.addAppender(warnings);
  }

  @AfterEach
  void healAndCheck() {
    logger.detachAppender(warnings);
    shard.healAndCheck();
  }

  @ParameterizedTest
  @CsvSource({"3, false", "10, true"})
  void linkOfARestartedNodeIsReportedOnlyIfItStaysDown(int connectSeconds, boolean expectsWarning) {
    Machine restarted = shard.cluster.getMachine(3);
    shard.stopNode(restarted);
    shard.scheduler.runFor(10 * SECOND_NS);

    Runnable restoreLink = shard.cluster.network.cutLink(1, 3);
    shard.startNode(restarted);
    shard.scheduler.runFor(connectSeconds * SECOND_NS);
    restoreLink.run();
    shard.scheduler.runFor(10 * SECOND_NS);

    assertThat(shard.sumCounters("raftgraph.peer.relays")).isPositive();
    assertThat(!warnings.list.isEmpty()).as("a warning was logged").isEqualTo(expectsWarning);
  }
}
