package io.raftgraph.comparisons.postgres;

import io.raftgraph.bench.workload.RiskCheck;
import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.bench.workload.Variant;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * The SQL of a risk check. Every statement has the parameters account, window start, window end and
 * card, and the columns of a payment followed by the index of its query, so that UNION ALL can join
 * the four queries of a check.
 */
final class CheckStatements {
  static final int QUERY_INDEX_COLUMN = 7;

  private final Variant variant;
  private final List<String> withTwoHops;
  private final List<String> withCycleSearch;

  /** With {@code separatesReads}, a check has one statement per query instead of one in all. */
  CheckStatements(Variant variant, boolean separatesReads) {
    this.variant = variant;
    withTwoHops = createStatements(false, separatesReads);
    withCycleSearch = createStatements(true, separatesReads);
  }

  List<String> getStatements(RiskCheck check) {
    return check.searchesCycle() ? withCycleSearch : withTwoHops;
  }

  private List<String> createStatements(boolean searchesCycle, boolean separatesReads) {
    RiskCheck check = new RiskCheck(0, 0, 0, 0, searchesCycle);
    List<String> queries =
        IntStream.range(0, RiskCheck.QUERY_COUNT)
            .mapToObj(index -> createQuery(check.getQuery(index), index))
            .toList();
    // PostgreSQL must know the type of a parameter that a statement does not use.
    String prefix =
        "WITH parameters AS (SELECT $1::%1$s, $2::bigint, $3::bigint, $4::%1$s) "
            .formatted(variant.isProduction() ? "uuid" : "text");
    return separatesReads
        ? queries.stream().map(query -> prefix + query).toList()
        : List.of(prefix + String.join(" UNION ALL ", queries));
  }

  private String createQuery(RiskQuery query, int queryIndex) {
    boolean returnsRisks = query == RiskQuery.SHARED_DEVICES && variant.isProduction();
    String columns =
        switch (query) {
          case RECENT_PAYMENTS, TRANSFER_CYCLE -> "result.*";
          case TRANSFER_TOTALS -> "count, NULL, NULL, NULL, sum, NULL, NULL";
          case SHARED_DEVICES ->
              "NULL, source, NULL, NULL, " + (returnsRisks ? "risk" : "NULL") + ", NULL, NULL";
          case TWO_HOP_TRANSFERS -> "NULL, target, NULL, NULL, NULL, NULL, NULL";
        };
    String file =
        (returnsRisks ? "risky_accounts" : query.name().toLowerCase(Locale.ROOT)) + ".sql";
    return "SELECT %s, %d FROM (%s) result"
        .formatted(columns, queryIndex, PostgresCluster.readResource(file, variant));
  }
}
