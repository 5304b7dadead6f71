package io.raftgraph.comparisons.harness;

import io.grpc.stub.StreamObserver;
import java.util.function.Consumer;

/** A stream observer made of two callbacks. */
public record CallbackObserver<T>(Consumer<T> messageHandler, Consumer<Throwable> errorHandler)
    implements StreamObserver<T> {
  @Override
  public void onNext(T message) {
    messageHandler.accept(message);
  }

  @Override
  public void onError(Throwable failure) {
    errorHandler.accept(failure);
  }

  @Override
  public void onCompleted() {}
}
