package io.raftgraph.comparisons.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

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
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ScheduledExecutorService;

/** Sends each write and each query as one prepared statement. Reads never queue behind a commit. */
final class PostgresTarget implements PaymentTarget {
  private final Map<RiskQuery, String> querySql = new EnumMap<>(RiskQuery.class);
  private final AnswerDigest digest = new AnswerDigest();
  private final Keys keys;
  private final Context context;
  private final PostgresConnections readConnections;
  private final PostgresConnections writeConnections;

  PostgresTarget(
      PostgresCluster cluster, Keys keys, int readConnectionCount, int writeConnectionCount) {
    this.keys = keys;
    context = cluster.createContext();
    readConnections = new PostgresConnections(cluster, context, readConnectionCount);
    writeConnections = new PostgresConnections(cluster, context, writeConnectionCount);
    for (RiskQuery query : RiskQuery.values()) {
      querySql.put(
          query,
          PostgresCluster.readResource(
              (returnsRisks(query) ? "risky_accounts" : query.name().toLowerCase(Locale.ROOT))
                  + ".sql",
              keys.getVariant()));
    }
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
    for (int queryIndex = 0; queryIndex < RiskCheck.QUERY_COUNT; queryIndex++) {
      sendQuery(check, queryIndex, callback);
    }
  }

  private void sendQuery(RiskCheck check, int queryIndex, Callback callback) {
    RiskQuery query = check.getQuery(queryIndex);
    Tuple parameters =
        switch (query) {
          case RECENT_PAYMENTS -> Tuple.of(toVertexParameter(VertexLabel.CARD, check.card()));
          case TRANSFER_TOTALS ->
              Tuple.of(
                  toVertexParameter(VertexLabel.ACCOUNT, check.account()),
                  check.windowStartMs(),
                  check.windowEndMs());
          default -> Tuple.of(toVertexParameter(VertexLabel.ACCOUNT, check.account()));
        };
    readConnections.sendStatement(
        requireNonNull(querySql.get(query)),
        parameters,
        rows -> callback.onAnswer(queryIndex, computeDigest(query, rows), 0),
        callback::onQueryFailure);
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
  private AnswerDigest computeDigest(RiskQuery query, RowSet<Row> rows) {
    digest.clear();
    for (Row row : rows) {
      if (returnsRisks(query)) {
        digest.addAccount(
            keys.findVertexIndex(VertexLabel.ACCOUNT, parseKey(row, 0)), row.getLong(1));
        continue;
      }
      switch (query) {
        case RECENT_PAYMENTS -> digest.addListElement(hashPayment(EdgeLabel.PAID, row));
        case TRANSFER_TOTALS -> {
          digest.addListElement(row.getLong(0));
          digest.addListElement(row.getLong(1));
        }
        case SHARED_DEVICES, TWO_HOP_TRANSFERS ->
            digest.addVertex(Digests.hashVertex(VertexLabel.ACCOUNT, parseKey(row, 0)));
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
