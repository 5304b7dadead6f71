package io.raftgraph.server.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.protocol.v1.DeleteEdge;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.DeleteVertex;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.wire.WireReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
  private static final AuditCaller CALLER = new AuditCaller("operator", "grpc", "");
  private static final EdgeTtl REQUEST = EdgeTtl.newBuilder().setLabel("paid").build();

  @TempDir Path directory;

  private static final class Call implements RequestContext {
    final CompletableFuture<String> outcome = new CompletableFuture<>();

    @Override
    public String getPrincipal() {
      return CALLER.principal();
    }

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public void respond(byte[] encodedResponse, int offset, int length) {
      outcome.complete("OK");
    }

    @Override
    public void fail(ErrorDetail error) {
      outcome.complete(error.getCode().name());
    }
  }

  @Test
  void actionIsRecordedBeforeItStartsAndItsOutcomeBeforeTheAnswer() {
    CompletableFuture<List<String>> linesAtStart = new CompletableFuture<>();
    runAction(
        new AuditLog(directory, 1 << 20, 1),
        REQUEST,
        context -> {
          linesAtStart.complete(readLines("admin-00000001.jsonl"));
          context.fail(ErrorCode.CONDITION_FAILED, "quotes a stored key");
        });

    assertThat(linesAtStart.join()).singleElement().asString().contains("STARTED", "paid");
    assertThat(readLines("admin-00000001.jsonl"))
        .hasSize(2)
        .last()
        .asString()
        .contains("CONDITION_FAILED")
        .doesNotContain("stored key");
  }

  @Test
  void actionIsRefusedWhileTheLogCannotBeWritten() throws IOException {
    Path blocked = Files.createFile(directory.resolve("audit"));
    AuditLog log = new AuditLog(blocked, 1 << 20, 1);
    assertThat(runAction(log, REQUEST, context -> context.respond(REQUEST)))
        .isEqualTo("UNAVAILABLE");

    Files.delete(blocked);
    assertThat(runAction(log, REQUEST, context -> context.respond(REQUEST))).isEqualTo("OK");
  }

  @Test
  void unwrittenRecordsAreCounted() throws IOException {
    AuditLog log = new AuditLog(Files.createFile(directory.resolve("audit")), 1 << 20, 1);
    SimpleMeterRegistry registry = new SimpleMeterRegistry();
    log.registerMetrics(registry);

    log.recordSampled(CALLER, "status", null);

    await().until(() -> registry.get("raftgraph.audit.failures").functionCounter().count() == 1);
  }

  @Test
  void refusalDoesNotWaitForItsOwnRecord() throws Exception {
    Path blocked = Files.createFile(directory.resolve("audit"));
    BlockingQueue<Runnable> loopTasks = new LinkedBlockingQueue<>();
    Call call = new Call();
    new AuditLog(blocked, 1 << 20, 1)
        .runAction(CALLER, "set_edge_ttl", REQUEST, call, loopTasks::add, _ -> {});

    loopTasks.take().run();

    assertThat(call.outcome).isCompletedWithValue("UNAVAILABLE");
  }

  @Test
  void userTextIsEscaped() {
    EdgeTtl request = EdgeTtl.newBuilder().setLabel("\"}\n{\u001b[2J\u009b\u2028\u202e").build();
    runAction(new AuditLog(directory, 1 << 20, 1), request, context -> context.respond(request));

    assertThat(readLines("admin-00000001.jsonl"))
        .hasSize(2)
        .allMatch(line -> line.matches("[ -~]+"));
  }

  @Test
  void frequentRefusalsAreOnlyCounted() {
    AuditLog log = new AuditLog(directory, 1 << 20, 1);
    ErrorDetail refusal = ErrorDetail.newBuilder().setCode(ErrorCode.UNAUTHENTICATED).build();
    for (int count = 0; count < 1000; count++) {
      log.recordRefusal(CALLER.withPrincipal(""), "write", refusal);
    }
    log.endSampleInterval();
    // The outcome is written after everything that was queued before the action.
    runAction(log, REQUEST, context -> context.respond(REQUEST));
    runAction(log, REQUEST, context -> context.respond(REQUEST));

    assertThat(readLines("unauthenticated-00000001.jsonl"))
        .hasSize(AuditLog.MAX_SAMPLES_PER_INTERVAL + 1)
        .last()
        .asString()
        .contains("\"omitted_count\":990");
  }

  @Test
  void filesKeepTheNewestLinesWithinTheirLimit() throws IOException {
    AuditFiles files = new AuditFiles(directory, "admin", 160);
    for (int number = 1000; number < 1100; number++) {
      files.appendLines((number + "\n").getBytes(StandardCharsets.UTF_8));
    }

    try (Stream<Path> paths = Files.list(directory)) {
      assertThat(paths.sorted().flatMap(path -> readLines(path.toString()).stream()))
          .hasSize(160 / 5)
          .startsWith("1068")
          .endsWith("1099");
    }
  }

  @Test
  void partialLineDoesNotDamageTheNextRecord() throws IOException {
    Files.writeString(directory.resolve("admin-00000007.jsonl"), "{\"time");
    new AuditFiles(directory, "admin", 1 << 20).appendLines(new byte[] {'{', '}', '\n'});

    assertThat(readLines("admin-00000007.jsonl")).containsExactly("{\"time", "{}");
  }

  @Test
  void everyKindOfErasureIsDetectedAfterOtherMutations() {
    VertexId vertex = VertexId.newBuilder().setLabel("account").setKey("a").build();
    for (boolean erase : List.of(false, true)) {
      for (Mutation.Builder delete :
          List.of(
              Mutation.newBuilder()
                  .setDeleteVertex(DeleteVertex.newBuilder().setVertex(vertex).setErase(erase)),
              Mutation.newBuilder()
                  .setDeleteEdge(DeleteEdge.newBuilder().setSource(vertex).setErase(erase)),
              Mutation.newBuilder()
                  .setDeleteEdges(DeleteEdges.newBuilder().setVertex(vertex).setErase(erase)))) {
        WriteRequest.Builder request = WriteRequest.newBuilder().setRequestId("id");
        request.addMutationsBuilder().setPutVertex(PutVertex.newBuilder().setVertex(vertex));
        request.addMutationsBuilder().getDeleteVertexBuilder().setVertex(vertex);
        byte[] encoded = request.addMutations(delete).build().toByteArray();

        assertThat(ErasureDetector.hasErasure(new WireReader(encoded))).isEqualTo(erase);
        assertThat(ErasureDetector.hasErasure(new WireReader(encoded, 0, encoded.length - 1)))
            .isFalse();
      }
    }
  }

  private static String runAction(AuditLog log, EdgeTtl request, Consumer<RequestContext> handler) {
    Call call = new Call();
    log.runAction(CALLER, "set_edge_ttl", request, call, Runnable::run, handler);
    return call.outcome.join();
  }

  private List<String> readLines(String name) {
    try {
      return Files.readAllLines(directory.resolve(name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
