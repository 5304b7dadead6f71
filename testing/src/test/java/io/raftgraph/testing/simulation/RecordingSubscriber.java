package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.stream.subscription.StreamSubscriber;
import io.raftgraph.engine.stream.subscription.Subscription;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One scripted subscription to shard 0. Checks that no batch skips or repeats a change. */
final class RecordingSubscriber implements StreamSubscriber {
  final List<StreamBatch> batches = new ArrayList<>();
  final List<Change> changes = new ArrayList<>();
  ErrorDetail error = ErrorDetail.getDefaultInstance();
  boolean isClosed;
  Runnable afterBatch = () -> {};

  private final Machine machine;
  private final EngineLoop loop;
  private final boolean isFiltered;
  private Subscription subscription;
  private boolean isStalled;

  RecordingSubscriber(Machine machine, SubscribeRequest.Builder request) {
    this.machine = machine;
    loop = machine.process.getLoops().getLast();
    isFiltered = request.getLabelsCount() > 0;
    machine.process.runOnLoop(
        loop,
        () ->
            subscription =
                machine
                    .process
                    .getEngine()
                    .getStreamService(loop)
                    .subscribe(request.build(), this));
  }

  void setStalled(boolean stalled) {
    isStalled = stalled;
    machine.process.runOnLoop(loop, () -> subscription.resume());
  }

  void disconnect() {
    machine.process.runOnLoop(loop, () -> subscription.cancel());
  }

  String getToken() {
    return batches.getLast().getToken();
  }

  long getSequence() {
    return batches.isEmpty() ? -1 : batches.getLast().getLastSequence();
  }

  @Override
  public boolean isReady() {
    return !isStalled;
  }

  @Override
  public void onBatch(Slice encodedBatch) {
    StreamBatch batch = encodedBatch.parseMessage(StreamBatch.parser());
    if (!isFiltered && !batches.isEmpty()) {
      assertThat(batch.getLastSequence()).isEqualTo(getSequence() + batch.getChangesCount());
      assertThat(batch.getChangesList())
          .map(Change::getSequence)
          .isEqualTo(
              LongStream.rangeClosed(getSequence() + 1, batch.getLastSequence()).boxed().toList());
    }
    assertThat(ResumeToken.decode(batch.getToken()).sequence()).isEqualTo(batch.getLastSequence());
    batches.add(batch);
    changes.addAll(batch.getChangesList());
    afterBatch.run();
  }

  @Override
  public void onClose(@Nullable ErrorDetail closeError) {
    isClosed = true;
    error = Objects.requireNonNullElse(closeError, error);
  }
}
