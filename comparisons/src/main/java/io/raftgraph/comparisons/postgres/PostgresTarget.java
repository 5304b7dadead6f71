package io.raftgraph.comparisons.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raftgraph.bench.check.AnswerDigest;
import io.raftgraph.bench.check.Digests;
import io.raftgraph.bench.load.PaymentTarget;
import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.GeneratedEdge;
import io.raftgraph.bench.workload.KeyFormat;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.PaymentWrite;
import io.raftgraph.bench.workload.RiskCheck;
import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.protocol.v1.MutationResult;
import io.vertx.core.Context;
import io.vertx.core.internal.ContextInternal;
import io.vertx.sqlclient.Row;
import io.vertx.sqlclient.RowSet;
import io.vertx.sqlclient.Tuple;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.IntStream;

/** Sends writes and risk checks as prepared statements. Reads never queue behind a commit. */
final class PostgresTarget implements PaymentTarget {
  private final CheckStatements statements;
  private final AnswerDigest digest = new AnswerDigest();
  private final Keys keys;
  private final Context context;
  private final PostgresConnections readConnections;
  private final PostgresConnections writeConnections;

  PostgresTarget(
      PostgresCluster cluster,
      Keys keys,
      CheckStatements statements,
      int readConnectionCount,
      int writeConnectionCount) {
    this.keys = keys;
    context = cluster.createContext();
    readConnections = new PostgresConnections(cluster, context, readConnectionCount);
    writeConnections = new PostgresConnections(cluster, context, writeConnectionCount);
    this.statements = statements;
  }

  @Override
  public ScheduledExecutorService getExecutor() {
    return ((ContextInternal) context).nettyEventLoop();
  }

  @Override
  public void sendWrite(int payment, PaymentWrite write, Callback callback) {
    switch (write) {
      case PaymentWrite.NewEdge(GeneratedEdge edge) -> {
        long key = keys.getEdgeKey(edge.id());
        sendUpdate(
            "INSERT INTO " + edge.label().getText() + " VALUES ($1, $2, $3, $4, $5, $6, $7)",
            Tuple.of(
                edge.timestampMs(),
                toVertexParameter(edge.label().getSourceLabel(), edge.source()),
                toVertexParameter(edge.label().getTargetLabel(), edge.target()),
                keys.formatEdgeKey(edge),
                Keys.getAmount(key),
                Keys.getCurrency(key),
                Keys.getChannel(key)),
            callback);
      }
      case PaymentWrite.DeviceUse(GeneratedEdge edge) ->
          sendUpdate(
              "UPDATE used SET timestamp_ms = greatest(timestamp_ms, $2), count = count + 1, last_payment = $3 WHERE key = $1",
              Tuple.of(keys.formatEdgeKey(edge), edge.timestampMs(), payment),
              callback);
      case PaymentWrite.RiskUpdate(int account, int risk) ->
          sendUpdate(
              "UPDATE vertex SET risk = $2, last_payment = $3 WHERE key = $1 AND label = 'account'",
              Tuple.of(toVertexParameter(VertexLabel.ACCOUNT, account), risk, payment),
              callback);
      case PaymentWrite.EdgeDeletion(GeneratedEdge edge) ->
          sendUpdate(
              "DELETE FROM " + edge.label().getText() + " WHERE key = $1",
              Tuple.of(keys.formatEdgeKey(edge)),
              callback);
    }
  }

  @Override
  public void sendCheck(RiskCheck check, Callback callback) {
    Tuple parameters =
        Tuple.of(
            toVertexParameter(VertexLabel.ACCOUNT, check.account()),
            check.windowStartMs(),
            check.windowEndMs(),
            toVertexParameter(VertexLabel.CARD, check.card()));
    List<String> sql = statements.getStatements(check);
    int queriesPerStatement = RiskCheck.QUERY_COUNT / sql.size();
    for (int statement = 0; statement < sql.size(); statement++) {
      int firstIndex = statement * queriesPerStatement;
      readConnections.sendStatement(
          sql.get(statement),
          parameters,
          rows -> {
            for (int index = firstIndex; index < firstIndex + queriesPerStatement; index++) {
              callback.onAnswer(index, computeDigest(check.getQuery(index), index, rows), 0);
            }
          },
          error ->
              IntStream.range(0, queriesPerStatement).forEach(_ -> callback.onQueryFailure(error)));
    }
  }

  void setWriteConnectionCount(int count) {
    writeConnections.setActiveCount(count);
  }

  private void sendUpdate(String sql, Tuple parameters, Callback callback) {
    writeConnections.sendStatement(
        sql,
        parameters,
        _ -> callback.onWriteResult(MutationResult.getDefaultInstance()),
        callback::onWriteFailure);
  }

  /** Leaves out {@link AnswerDigest#setTruncated}: the statements do not compute that flag. */
  private AnswerDigest computeDigest(RiskQuery query, int queryIndex, RowSet<Row> rows) {
    digest.clear();
    for (Row row : rows) {
      if (row.getInteger(CheckStatements.QUERY_INDEX_COLUMN) != queryIndex) {
        continue;
      }
      if (returnsRisks(query)) {
        digest.addAccount(
            keys.findVertexIndex(VertexLabel.ACCOUNT, parseKey(row, 1)), row.getLong(4));
        continue;
      }
      switch (query) {
        case RECENT_PAYMENTS -> digest.addListElement(hashPayment(EdgeLabel.PAID, row));
        case TRANSFER_TOTALS -> {
          digest.addListElement(row.getLong(0));
          digest.addListElement(row.getLong(4));
        }
        case SHARED_DEVICES, TWO_HOP_TRANSFERS ->
            digest.addVertex(Digests.hashVertex(VertexLabel.ACCOUNT, parseKey(row, 1)));
        case TRANSFER_CYCLE -> digest.addCycleEdge(hashPayment(EdgeLabel.TRANSFER, row));
      }
    }
    return digest;
  }

  private static long hashPayment(EdgeLabel label, Row row) {
    return Digests.hashEdge(
            label, parseKey(row, 1), parseKey(row, 2), parseKey(row, 3), row.getLong(0))
        + Digests.hashPaymentProperties(row.getLong(4), row.getString(5), row.getString(6));
  }

  private static long parseKey(Row row, int column) {
    byte[] text = row.getValue(column).toString().getBytes(UTF_8);
    return KeyFormat.parseKey(text, 0, text.length);
  }

  private boolean returnsRisks(RiskQuery query) {
    return query == RiskQuery.SHARED_DEVICES && keys.getVariant().isProduction();
  }

  private Object toVertexParameter(VertexLabel label, int index) {
    String key = keys.formatVertexKey(label, index);
    return keys.getVariant().isProduction() ? UUID.fromString(key) : key;
  }
}
