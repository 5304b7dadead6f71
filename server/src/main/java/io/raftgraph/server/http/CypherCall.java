package io.raftgraph.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.session.CypherSession;
import io.raftgraph.cypher.session.StatementSummary;
import io.raftgraph.server.api.RequestDispatcher;
import io.raftgraph.server.api.SendBudget;
import io.raftgraph.server.cypher.CypherErrors;
import io.raftgraph.server.cypher.NodeCypherService;
import io.raftgraph.server.cypher.StatementMemory;
import io.raftgraph.server.cypher.json.JsonResultWriter;
import io.raftgraph.server.cypher.json.JsonStatement;
import io.raftgraph.server.security.Principal;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.CompletableFuture;

/**
 * One {@code POST /v1/cypher}. The result is buffered, so that the status also covers the last
 * record and the commit.
 */
final class CypherCall implements HttpConnection.BodyReader {
  private final NodeCypherService service;
  private final CypherSession session;
  private final Channel channel;
  private final SendBudget sendBudget;

  // Owned by the statement's thread.
  private final StatementMemory.Reservation memory;
  private long requestBytes;

  CypherCall(
      NodeCypherService service, Principal principal, Channel channel, SendBudget sendBudget) {
    this.service = service;
    this.session = service.openSessionFor(principal, HttpRouter.describeConnection(channel));
    this.channel = channel;
    this.sendBudget = sendBudget;
    memory = service.createReservation();
  }

  @Override
  public CompletableFuture<FullHttpResponse> handleBody(byte[] body) {
    if (sendBudget.isExhausted()) {
      return CompletableFuture.completedFuture(
          HttpResponses.createError(RequestDispatcher.OVERLOADED));
    }
    if (HttpConnection.isCancelled(channel)) {
      cancelRequest();
    }
    return CompletableFuture.supplyAsync(() -> runStatement(body), Thread::startVirtualThread);
  }

  @Override
  public void cancelRequest() {
    session.cancel();
  }

  private FullHttpResponse runStatement(byte[] body) {
    try {
      JsonStatement statement = JsonStatement.parse(body, this::chargeRequest);
      ResultBuffer buffer = new ResultBuffer();
      JsonResultWriter writer = new JsonResultWriter(buffer);
      StatementSummary summary =
          session.run(statement.text(), statement.parameters(), statement.options(), writer);
      buffer.isCommitted = true;
      writer.writeSummary(summary);
      return buffer.toResponse();
    } catch (CypherException e) {
      return HttpResponses.createError(
          CypherErrors.toNativeCode(e.getKind()), JsonResultWriter.encodeError(e));
    } finally {
      memory.resize(0);
    }
  }

  private void chargeRequest(long bytes) {
    requestBytes += bytes;
    checkSize(requestBytes, "The parameters exceed the limit of %d bytes of memory; split them");
    memory.resize(requestBytes);
  }

  private void checkSize(long bytes, String messageFormat) {
    if (bytes > service.getMaxMemoryBytes()) {
      throw new CypherException(
          ErrorKind.LIMIT_EXCEEDED, messageFormat.formatted(service.getMaxMemoryBytes()));
    }
  }

  private final class ResultBuffer extends ByteArrayOutputStream {
    /** From then on, nothing may fail the request. */
    boolean isCommitted;

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
      if (!isCommitted) {
        checkSize(
            (long) count + length,
            "The result exceeds the limit of %d bytes; add a LIMIT, or stream it over Bolt");
      }
      long requiredBytes = (long) count + length;
      if (!isCommitted && requiredBytes > buf.length) {
        memory.resize(requestBytes + Math.max(requiredBytes, 2L * buf.length));
      }
      super.write(bytes, offset, length);
    }

    FullHttpResponse toResponse() {
      return HttpResponses.createResponse(
          HttpResponseStatus.OK,
          HttpHeaderValues.APPLICATION_JSON,
          Unpooled.wrappedBuffer(buf, 0, count));
    }
  }
}
