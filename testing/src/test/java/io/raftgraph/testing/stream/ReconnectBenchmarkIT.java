package io.raftgraph.testing.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.raftgraph.testing.process.CommandResult;
import org.junit.jupiter.api.Test;

class ReconnectBenchmarkIT {
  @Test
  void validConsumersResumeAndExpiredOnesAreRefused() {
    String command =
        "bench reconnect --profile smoke --scale 0.00005 --shards 4 --consumers 10 --rate 50 --duration 15s --warm-up 2s --format json"
            + " --set node.event_loops=2 --jvm-option=-Xmx512m --jvm-option=-XX:TieredStopAtLevel=1";

    JsonNode report = CommandResult.run(command.split(" ")).parseJson();

    assertThat(report.get("violations")).isEmpty();
    assertThat(report.get("expired_consumer_count").asInt()).isEqualTo(1);
    assertThat(report.get("snapshot_consumer_count").asInt()).isEqualTo(1);
    assertThat(report.get("resume_max_ms").asLong()).isPositive();
  }
}
