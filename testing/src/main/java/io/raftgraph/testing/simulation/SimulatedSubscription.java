package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.stream.subscription.StreamSubscriber;
import io.raftgraph.engine.stream.subscription.Subscription;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One subscription. Batches arrive without delay, which is the strictest case for the checker. */
final class SimulatedSubscription implements StreamSubscriber {
  final SimulatedProcess process;

  /** Consumers that rewind record the same changes many times. Equal ones share their memory. */
  private static final Interner<Change> CHANGES = Interners.newWeakInterner();

  private final Scheduler scheduler;
  private final EngineLoop loop;
  private final Consumer<StreamBatch> batchListener;
  private final Runnable exitListener;
  private @Nullable Subscription subscription;
  private long stalledUntilNs;
  private boolean disconnected;

  /** {@code batchListener} also receives the error that ends the stream. */
  SimulatedSubscription(
      Scheduler scheduler,
      SimulatedProcess process,
      Consumer<StreamBatch> batchListener,
      Runnable exitListener) {
    this.scheduler = scheduler;
    this.process = process;
    this.batchListener = batchListener;
    this.exitListener = exitListener;
    loop = scheduler.drawElement(process.getLoops());
  }

  void subscribe(SubscribeRequest request) {
    process.getExitListeners().add(exitListener);
    process.runOnLoop(
        loop,
        () -> subscription = process.getEngine().getStreamService(loop).subscribe(request, this));
  }

  void stall(long durationNs) {
    stalledUntilNs = scheduler.getNowNs() + durationNs;
    callSubscription(durationNs, Subscription::resume);
  }

  void disconnect() {
    disconnected = true;
    process.getExitListeners().remove(exitListener);
    callSubscription(0, Subscription::cancel);
  }

  @Override
  public boolean isReady() {
    return !disconnected && scheduler.getNowNs() >= stalledUntilNs;
  }

  @Override
  public void onBatch(Slice batch) {
    StreamBatch parsed = batch.parseMessage(StreamBatch.parser());
    StreamBatch.Builder shared = parsed.toBuilder().clearChanges();
    parsed.getChangesList().forEach(change -> shared.addChanges(CHANGES.intern(change)));
    deliverBatch(shared.build());
  }

  @Override
  public void onClose(@Nullable ErrorDetail error) {
    if (error != null) {
      deliverBatch(
          StreamBatch.newBuilder().setType(StreamBatch.Type.ERROR).setError(error).build());
    }
  }

  private void deliverBatch(StreamBatch batch) {
    if (!disconnected && process.isAlive()) {
      batchListener.accept(batch);
    }
  }

  private void callSubscription(long delayNs, Consumer<Subscription> call) {
    Runnable action = () -> call.accept(requireNonNull(subscription));
    scheduler.schedule(delayNs, () -> process.runOnLoop(loop, action));
  }
}
