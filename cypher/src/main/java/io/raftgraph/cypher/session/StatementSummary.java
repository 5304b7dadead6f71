package io.raftgraph.cypher.session;

import io.raftgraph.cypher.plan.Notification;
import io.raftgraph.cypher.transaction.UpdateCounters;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What is known about a statement after its last record.
 *
 * @param plan one line per step if the statement starts with {@code EXPLAIN}, and otherwise empty
 * @param lagMs an upper bound on the age of the data that was read; null for leader reads
 * @param bookmark as {@link CypherSession#commit} returns it; empty in an explicit transaction
 */
public record StatementSummary(
    boolean isWriting,
    UpdateCounters counters,
    Set<Notification> notifications,
    List<String> plan,
    @Nullable Long lagMs,
    String bookmark) {}
