package io.raftgraph.examples;

import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ChangeHandler;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.SnapshotRow;
import io.raftgraph.protocol.v1.VertexId;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;

/**
 * Indexes the words in the string properties of all vertices. It starts from a snapshot, and
 * rebuilds a shard from a new snapshot if its token has expired.
 */
public final class SearchIndex implements ChangeHandler {
  private final ConsumerDatabase database;

  private SearchIndex(ConsumerDatabase database) {
    this.database = database;
  }

  public static void main(String[] arguments) throws SQLException, InterruptedException {
    if (arguments.length < 2) {
      throw new IllegalArgumentException("usage: SearchIndex ADDRESS DATABASE_FILE [--no-follow]");
    }
    try (ConsumerDatabase database =
            new ConsumerDatabase(
                arguments[1],
                "CREATE TABLE IF NOT EXISTS words (word TEXT, label TEXT, key TEXT, shard INTEGER, PRIMARY KEY (label, key, word))",
                "CREATE INDEX IF NOT EXISTS words_by_word ON words (word)");
        RaftGraphClient client = RaftGraphClient.connect(arguments[0]);
        ChangeConsumer consumer =
            ChangeConsumer.newBuilder(client)
                .setTokens(database.loadTokens())
                .setStart(StartPosition.snapshot())
                .setOperations(Change.Operation.PUT_VERTEX, Change.Operation.DELETE_VERTEX)
                .setResetHandler(
                    shard -> database.executeUpdate("DELETE FROM words WHERE shard = ?", shard))
                .setFollow(!List.of(arguments).contains("--no-follow"))
                .start(new SearchIndex(database))) {
      consumer.awaitCompletion();
    }
  }

  @Override
  public void onSnapshotRow(int shard, SnapshotRow row) throws SQLException {
    replaceWords(shard, row.getVertex(), row.getAfter());
  }

  /** A delete has no {@code after}, so it removes all words of the vertex. */
  @Override
  public void onChange(ChangeEvent event) throws SQLException {
    replaceWords(event.getShard(), event.getChange().getVertex(), event.getChange().getAfter());
  }

  @Override
  public void onToken(int shard, String token) throws SQLException {
    database.commitWithToken(shard, token);
  }

  private void replaceWords(int shard, VertexId vertex, PropertyMap properties)
      throws SQLException {
    database.executeUpdate(
        "DELETE FROM words WHERE label = ? AND key = ?", vertex.getLabel(), vertex.getKey());
    for (Property property : properties.getPropertiesList()) {
      for (String word : property.getStringValue().toLowerCase(Locale.ROOT).split("(?U)\\W+")) {
        if (!word.isEmpty()) {
          database.executeUpdate(
              "REPLACE INTO words VALUES (?, ?, ?, ?)",
              word,
              vertex.getLabel(),
              vertex.getKey(),
              shard);
        }
      }
    }
  }
}
