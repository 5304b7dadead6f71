package io.raftgraph.raft;

import java.util.List;

/**
 * What a replica starts from. All of it must be durable.
 *
 * @param appliedIndex the last committed entry that the host has already applied, or 0
 * @param appliedTerm the term of that entry, or 0
 * @param configuration the configuration at {@code appliedIndex}. With an empty log: the voters
 *     according to the cluster map, or {@link Configuration#EMPTY} for a new learner
 * @param entries the consecutive entries in the WAL. Include those up to {@code appliedIndex} if
 *     the WAL has them: they reveal a stale tail that a repair has superseded
 */
public record StoredState(
    HardState hardState,
    long appliedIndex,
    long appliedTerm,
    Configuration configuration,
    List<Entry> entries) {}
