package io.raftgraph.cypher.execution;

import io.raftgraph.cypher.plan.Notification;
import io.raftgraph.cypher.transaction.UpdateCounters;
import java.util.Set;

/** What is known about a statement after its last record. */
public record Summary(UpdateCounters counters, Set<Notification> notifications) {}
