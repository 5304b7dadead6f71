package io.raftgraph.comparisons.postgres;

import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.vertx.core.Context;
import io.vertx.core.Promise;
import io.vertx.pgclient.PgConnection;
import io.vertx.sqlclient.Row;
import io.vertx.sqlclient.RowSet;
import io.vertx.sqlclient.Tuple;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Connections of one event loop. A statement goes to the one with the fewest unanswered statements.
 */
final class PostgresConnections {
  private final List<PgConnection> connections = new ArrayList<>();
  private final int[] pendingCounts;
  private volatile int activeCount;

  PostgresConnections(PostgresCluster cluster, Context context, int connectionCount) {
    pendingCounts = new int[connectionCount];
    activeCount = connectionCount;
    for (int i = 0; i < connectionCount; i++) {
      Promise<PgConnection> connection = Promise.promise();
      context.runOnContext(_ -> cluster.openConnection().onComplete(connection));
      connections.add(connection.future().await());
    }
  }

  /** Leaves all but the first {@code count} connections idle. */
  void setActiveCount(int count) {
    activeCount = count;
  }

  void sendStatement(
      String sql,
      Tuple parameters,
      Consumer<RowSet<Row>> rowsHandler,
      Consumer<ErrorDetail> errorHandler) {
    int index = findIdlestConnection();
    pendingCounts[index]++;
    connections
        .get(index)
        .preparedQuery(sql)
        .execute(parameters)
        .onComplete(
            result -> {
              pendingCounts[index]--;
              if (result.succeeded()) {
                rowsHandler.accept(result.result());
              } else {
                errorHandler.accept(
                    Errors.createDetail(ErrorCode.OUTCOME_UNKNOWN, result.cause().toString()));
              }
            });
  }

  private int findIdlestConnection() {
    int idlest = 0;
    for (int i = 1; i < activeCount; i++) {
      if (pendingCounts[i] < pendingCounts[idlest]) {
        idlest = i;
      }
    }
    return idlest;
  }
}
