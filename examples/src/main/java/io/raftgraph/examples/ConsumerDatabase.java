package io.raftgraph.examples;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;

/**
 * A database whose updates commit only together with a stream token. After a crash, the state and
 * the tokens agree, so each change takes effect exactly once.
 */
final class ConsumerDatabase implements AutoCloseable {
  private final Connection connection;

  ConsumerDatabase(String file, String... schemaStatements) throws SQLException {
    connection = DriverManager.getConnection("jdbc:sqlite:" + file);
    executeUpdate("CREATE TABLE IF NOT EXISTS tokens (shard INTEGER PRIMARY KEY, token TEXT)");
    for (String statement : schemaStatements) {
      executeUpdate(statement);
    }
    connection.setAutoCommit(false);
  }

  Map<Integer, String> loadTokens() throws SQLException {
    Map<Integer, String> tokens = new HashMap<>();
    try (PreparedStatement statement =
            connection.prepareStatement("SELECT shard, token FROM tokens");
        ResultSet rows = statement.executeQuery()) {
      while (rows.next()) {
        tokens.put(rows.getInt("shard"), rows.getString("token"));
      }
    }
    return tokens;
  }

  void executeUpdate(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      statement.executeUpdate();
    }
  }

  /** Commits the updates since the previous call, atomically with {@code token}. */
  void commitWithToken(int shard, String token) throws SQLException {
    executeUpdate("REPLACE INTO tokens VALUES (?, ?)", shard, token);
    connection.commit();
  }

  /** Rolls back the updates that have no token yet. */
  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
