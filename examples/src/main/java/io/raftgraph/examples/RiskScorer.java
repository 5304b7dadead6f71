package io.raftgraph.examples;

import io.raftgraph.client.Elements;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ChangeHandler;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.v1.Change;
import java.sql.SQLException;
import java.util.List;

/** Scores each account by the transfers that it receives. A restart counts no transfer twice. */
public final class RiskScorer implements ChangeHandler {
  private static final long LARGE_AMOUNT = 10_000;
  private static final int LARGE_TRANSFER_POINTS = 10;

  private final ConsumerDatabase database;

  private RiskScorer(ConsumerDatabase database) {
    this.database = database;
  }

  public static void main(String[] arguments) throws SQLException, InterruptedException {
    if (arguments.length < 2) {
      throw new IllegalArgumentException("usage: RiskScorer ADDRESS DATABASE_FILE [--no-follow]");
    }
    try (ConsumerDatabase database =
            new ConsumerDatabase(
                arguments[1],
                "CREATE TABLE IF NOT EXISTS scores (account TEXT PRIMARY KEY, score INTEGER)");
        RaftGraphClient client = RaftGraphClient.connect(arguments[0]);
        ChangeConsumer consumer =
            ChangeConsumer.newBuilder(client)
                .setTokens(database.loadTokens())
                .setStart(StartPosition.earliest())
                .setOperations(Change.Operation.PUT_IN_EDGE)
                .setLabels("transfer")
                .setFollow(!List.of(arguments).contains("--no-follow"))
                .start(new RiskScorer(database))) {
      consumer.awaitCompletion();
    }
  }

  @Override
  public void onChange(ChangeEvent event) throws SQLException {
    Change change = event.getChange();
    if (change.hasBefore()) {
      return; // An update of a transfer that was counted when it was created.
    }
    Object amount = Elements.toMap(change.getAfter().getPropertiesList()).get("amount");
    boolean isLarge = amount instanceof Number number && number.longValue() >= LARGE_AMOUNT;
    database.executeUpdate(
        "INSERT INTO scores VALUES (?, ?) ON CONFLICT DO UPDATE SET score = score + excluded.score",
        change.getEdge().getTarget().getKey(),
        isLarge ? LARGE_TRANSFER_POINTS : 1);
  }

  @Override
  public void onToken(int shard, String token) throws SQLException {
    database.commitWithToken(shard, token);
  }
}
