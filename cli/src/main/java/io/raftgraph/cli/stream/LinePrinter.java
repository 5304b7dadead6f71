package io.raftgraph.cli.stream;

import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ChangeHandler;
import io.raftgraph.protocol.v1.SnapshotRow;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.server.stream.StreamLineWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * Prints events as JSON Lines, a batch at a time. A token counts only once its batch is written.
 */
final class LinePrinter implements ChangeHandler {
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private final StreamLineWriter lines = new StreamLineWriter(buffer);
  private final LineOutput output;
  private final boolean printsHeartbeats;
  private final TokenSaver tokens;

  LinePrinter(LineOutput output, boolean printsHeartbeats, TokenSaver tokens) throws IOException {
    this.output = output;
    this.printsHeartbeats = printsHeartbeats;
    this.tokens = tokens;
  }

  @Override
  public CompletableFuture<?> flushOutput() {
    return tokens.flushTokens();
  }

  @Override
  public void onChange(ChangeEvent event) throws IOException {
    lines.writeChange(event.getShard(), event.getToken(), event.getChange());
  }

  @Override
  public void onSnapshotBegin(int shard, String token) throws IOException {
    lines.writeMarker(shard, token, StreamBatch.Type.SNAPSHOT_BEGIN);
  }

  @Override
  public void onSnapshotRow(int shard, SnapshotRow row) throws IOException {
    lines.writeRow(shard, row);
  }

  @Override
  public void onSnapshotEnd(int shard, String token) throws IOException {
    lines.writeMarker(shard, token, StreamBatch.Type.SNAPSHOT_END);
  }

  @Override
  public void onEnd(int shard, String token) throws IOException {
    lines.writeMarker(shard, token, StreamBatch.Type.END);
  }

  @Override
  public void onToken(int shard, String token) throws IOException, InterruptedException {
    lines.flush();
    if (buffer.size() > 0) {
      tokens.saveStartTokens();
    } else {
      tokens.recordHeartbeat(shard, token);
      if (printsHeartbeats) {
        lines.writeMarker(shard, token, StreamBatch.Type.HEARTBEAT);
        lines.flush();
      }
    }
    output.writeLines(buffer.toByteArray());
    buffer.reset();
    tokens.recordPrintedToken(shard, token);
  }
}
