package io.raftgraph.engine.activity;

import io.raftgraph.protocol.v1.ErrorCode;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A Cypher statement that {@link RunningReads} lists while another thread runs it. Thread-safe. */
public final class TrackedStatement {
  /** The list shows this many characters of the text. */
  private static final int MAX_TEXT_LENGTH = 200;

  private final Executor loop;
  private final RunningReads owner;
  final String principal;
  final String text;
  final Runnable onCancel;
  volatile long edgeCount;

  // Owned by the loop.
  String id = "";
  long startNs;

  TrackedStatement(
      Executor loop, RunningReads owner, String principal, String text, Runnable onCancel) {
    this.loop = loop;
    this.owner = owner;
    this.principal = principal;
    this.text =
        text.length() <= MAX_TEXT_LENGTH ? text : text.substring(0, MAX_TEXT_LENGTH) + "...";
    this.onCancel = onCancel;
  }

  public void setExaminedEdges(long count) {
    edgeCount = count;
  }

  /** Removes the statement from the list. {@code errorCode} is null after a success. */
  public void finish(long examinedEdgeCount, @Nullable ErrorCode errorCode) {
    edgeCount = examinedEdgeCount;
    loop.execute(() -> owner.removeStatement(this, errorCode));
  }
}
