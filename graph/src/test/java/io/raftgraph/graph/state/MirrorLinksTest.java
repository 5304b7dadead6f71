package io.raftgraph.graph.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.log.EntryCompression;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MirrorLinksTest {
  private static final int SHARD_COUNT = 3;

  private final ShardState leader = new ShardState(0, SHARD_COUNT);
  private final ShardState follower = new ShardState(0, SHARD_COUNT);
  private final Evaluator evaluator = leader.beginLeading(0, () -> 1, () -> {});
  private int edgeCount;

  @AfterEach
  void closeStates() {
    leader.close();
    follower.close();
  }

  @Test
  void followerKeepsNoEntryWhoseMirrorsAreTrimmed() {
    for (int round = 0; round < 10; round++) {
      putEdges();
      assertThat(follower.getLinks().getDeferredBytes()).isPositive();
      trimLink(1);
      assertThat(follower.getLinks().getDeferredBytes()).isPositive();
      trimLink(2);
      assertThat(follower.getLinks().getDeferredBytes()).isZero();
    }
  }

  @Test
  void followerKeepsAllMirrorsOfAnUnavailableTargetButNotTheirEntries() throws IOException {
    for (int round = 0; round < 100; round++) {
      putEdges();
      trimLink(1);
      assertThat(follower.getLinks().getDeferredBytes())
          .isLessThanOrEqualTo(MirrorLinks.MAX_DEFERRED_BYTES);
    }
    MirrorLink link = leader.getLink(2);
    assertThat(link.getBytesAfter(link.getHead())).isGreaterThan(MirrorLinks.MAX_DEFERRED_BYTES);
    evaluator.recordMirrorProgress(
        2, link.advancePosition(link.getHead(), Long.MAX_VALUE, 50_000).version(), 1);
    applyOpenEntry();

    assertThat(TestShard.writeSnapshot(follower)).isEqualTo(TestShard.writeSnapshot(leader));
  }

  private void putEdges() {
    WireWriter mutations = new WireWriter();
    for (int count = 0; count < 100; count++) {
      String text =
          "put_edge {source <s> label: 'paid' target <t%d> key: '%s'}"
              .formatted(edgeCount++, "k".repeat(1000));
      TestMutations.validateMutation(TestMutations.parseMutation(text)).encode(mutations);
    }
    evaluator.evaluate(
        new RequestIdentity(new RequestKey(edgeCount, edgeCount), 0, 0),
        new WireReader(mutations.toByteArray()));
    applyOpenEntry();
  }

  private void trimLink(int targetShard) {
    evaluator.recordMirrorProgress(targetShard, leader.getLink(targetShard).getTailVersion(), 1);
    applyOpenEntry();
  }

  private void applyOpenEntry() {
    byte[] payload = evaluator.takeEntry(false);
    leader.apply(0, payload);
    follower.apply(0, EntryCompression.pack(payload));
  }
}
