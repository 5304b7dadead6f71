package io.raftgraph.raft;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes the callbacks that report state to the host, once an event has been handled completely. */
final class HostNotifier {
  private final ReplicaState state;
  private final RoleMachine roles;
  private boolean notifying;
  private boolean stopped;

  private long reportedTerm = -1;
  private int reportedLeaderId;
  private int reportedFlags;
  private @Nullable Configuration reportedConfiguration;

  HostNotifier(ReplicaState state, RoleMachine roles) {
    this.state = state;
    this.roles = roles;
  }

  boolean isStopped() {
    return stopped;
  }

  void stop() {
    stopped = true;
  }

  /** A call from within a callback returns at once: the outer call picks up its effects. */
  void notifyHost() {
    if (notifying) {
      return;
    }
    notifying = true;
    try {
      while (!stopped && (reportStateChange() || applyNextEntry())) {
        state.lag.onApplied(state.log.appliedIndex());
      }
    } finally {
      notifying = false;
    }
    if (!stopped) {
      state.lag.onApplied(state.log.appliedIndex());
      if (state.isFounding() && state.log.appliedIndex() > 0) {
        state.endFounding();
      }
      state.log.evictEntries(roles.getReplicatedIndex(), state.options.maxTailBytes());
      state.reads.reportConfirmation(state.host);
    }
  }

  private boolean applyNextEntry() {
    if (!state.log.hasApplicableEntry()
        || roles.isRepairing()
        || state.isRebuilding()
        || (roles.leader() == null && state.host.tryDeferApply())) {
      return false;
    }
    state.host.applyEntry(Objects.requireNonNull(state.log.pollApplicableEntry()));
    return true;
  }

  private boolean reportStateChange() {
    int flags = packFlags();
    if (reportedTerm == state.term()
        && reportedLeaderId == roles.getLeaderId()
        && reportedFlags == flags
        && Objects.equals(reportedConfiguration, state.configuration())) {
      return false;
    }
    reportedTerm = state.term();
    reportedLeaderId = roles.getLeaderId();
    reportedFlags = flags;
    reportedConfiguration = state.configuration();
    state.host.onStateChanged();
    return true;
  }

  /** Packs the reported booleans, so that the comparison after each event allocates nothing. */
  private int packFlags() {
    Leader leader = roles.leader();
    return (state.isCurrent() ? 1 : 0)
        | (roles.election.isCampaigning() ? 2 : 0)
        | (leader != null && leader.isReady() ? 4 : 0)
        | (leader != null && leader.transfer.isInProgress() ? 8 : 0);
  }
}
