package io.raftgraph.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The progress of all other members, and the majorities that a leader computes from it. */
final class Followers {
  private final ReplicaState state;
  private FollowerProgress[] members = {};
  private long[] voterValues = {};
  private int lastGeneration;
  private final long startTimeNs;

  Followers(ReplicaState state) {
    this.state = state;
    this.startTimeNs = state.uptimeNs();
    applyConfiguration();
  }

  /** Returns the backing array, so that the hot path iterates without allocation. */
  FollowerProgress[] members() {
    return members;
  }

  @Nullable FollowerProgress findMember(int nodeId) {
    for (FollowerProgress member : members) {
      if (member.nodeId == nodeId) {
        return member;
      }
    }
    return null;
  }

  /** Adds and removes members to match the latest configuration. */
  void applyConfiguration() {
    Configuration configuration = state.configuration();
    List<FollowerProgress> updated = new ArrayList<>();
    for (int nodeId : configuration.members()) {
      if (nodeId != state.nodeId) {
        FollowerProgress existing = findMember(nodeId);
        FollowerProgress member = existing == null ? createMember(nodeId) : existing;
        member.voter = configuration.isVoter(nodeId);
        updated.add(member);
      }
    }
    members = updated.toArray(FollowerProgress[]::new);
    voterValues = new long[configuration.voters().size()];
  }

  /** Forgets all that the previous incarnation of {@code nodeId} reported. */
  void resetMember(int nodeId) {
    for (int i = 0; i < members.length; i++) {
      if (members[i].nodeId == nodeId) {
        members[i] = createMember(nodeId);
      }
    }
  }

  /** Makes the next flush test whether {@code member} holds the entry at {@code previousIndex}. */
  void startProbe(FollowerProgress member, long previousIndex) {
    member.startGeneration(FollowerProgress.Mode.PROBE, ++lastGeneration);
    member.nextIndex = Math.clamp(previousIndex, member.matchIndex, state.log.lastIndex()) + 1;
    member.replyRequired = true;
    state.requestFlush();
  }

  void startRepair(FollowerProgress member) {
    member.startGeneration(FollowerProgress.Mode.REPAIR, ++lastGeneration);
  }

  /** Returns the highest value that a quorum of current voters has reached. */
  long getQuorumValue(long leaderValue, ToLongFunction<FollowerProgress> getValue) {
    List<Integer> exchangedVoters = state.configuration().exchangedVoters();
    return exchangedVoters.isEmpty()
        ? getMajorityValue(Configuration.NO_NODE, leaderValue, getValue)
        : Math.min(
            getMajorityValue(exchangedVoters.getFirst(), leaderValue, getValue),
            getMajorityValue(exchangedVoters.getLast(), leaderValue, getValue));
  }

  private long getMajorityValue(
      int excludedId, long leaderValue, ToLongFunction<FollowerProgress> getValue) {
    int count = 0;
    if (state.nodeId != excludedId) {
      voterValues[count++] = leaderValue;
    }
    for (FollowerProgress member : members) {
      if (member.voter && member.nodeId != excludedId) {
        voterValues[count++] = member.current ? getValue.applyAsLong(member) : 0;
      }
    }
    Arrays.sort(voterValues, 0, count);
    return voterValues[(count - 1) / 2];
  }

  /**
   * Returns the last entry that every responsive member holds. Keeping entries in memory for a dead
   * one would only add garbage collection work.
   */
  long getReplicatedIndex() {
    long index = state.log.lastIndex();
    for (FollowerProgress member : members) {
      if (state.uptimeNs() - Math.max(member.getContactTimeNs(state), startTimeNs)
          < 2 * state.options.electionTimeoutNs()) {
        index = Math.min(index, member.matchIndex);
      }
    }
    return index;
  }

  private FollowerProgress createMember(int nodeId) {
    FollowerProgress member = new FollowerProgress(nodeId);
    member.voter = state.configuration().isVoter(nodeId);
    startProbe(member, state.log.lastIndex());
    return member;
  }
}
