package io.raftgraph.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.server.peer.UnlistedPeers.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class UnlistedPeersTest {
  private final List<CompletableFuture<Set<Integer>>> reads = new ArrayList<>();
  private final List<Integer> deniedIds = new ArrayList<>();
  private long nowNs;
  private final UnlistedPeers peers =
      new UnlistedPeers(this::startRead, deniedIds::add, () -> nowNs);

  @Test
  void onlyAMemberIsAdmittedWhileTheMetadataGroupAnswers() {
    assertThat(peers.decideAdmission(4)).isEqualTo(Verdict.PENDING);
    assertThat(peers.decideAdmission(99)).isEqualTo(Verdict.PENDING);
    assertThat(reads).hasSize(1);
    reads.getLast().complete(Set.of(1, 4));

    assertThat(peers.decideAdmission(4)).isEqualTo(Verdict.ADMITTED);
    assertThat(peers.decideAdmission(99)).isEqualTo(Verdict.DENIED);
  }

  @Test
  void peersOfAnOutageAreCheckedAfterIt() {
    assertThat(peers.decideAdmission(4)).isEqualTo(Verdict.PENDING);
    reads.getLast().completeExceptionally(new TimeoutException());
    assertThat(List.of(4, 5, 99)).allMatch(id -> peers.decideAdmission(id) == Verdict.ADMITTED);
    peers.removeListedPeers(Set.of(5));

    nowNs += TimeUnit.SECONDS.toNanos(5);
    peers.checkAdmittedPeers();
    reads.getLast().complete(Set.of(1, 4));

    assertThat(deniedIds).containsExactly(99);
  }

  @Test
  void outageThatHasEndedAdmitsNobody() {
    assertThat(peers.decideAdmission(99)).isEqualTo(Verdict.PENDING);
    reads.getLast().completeExceptionally(new TimeoutException());
    nowNs += TimeUnit.MINUTES.toNanos(1);

    assertThat(peers.decideAdmission(99)).isEqualTo(Verdict.PENDING);
  }

  private CompletableFuture<Set<Integer>> startRead() {
    reads.add(new CompletableFuture<>());
    return reads.getLast();
  }
}
