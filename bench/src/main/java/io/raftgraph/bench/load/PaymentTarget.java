package io.raftgraph.bench.load;

import io.raftgraph.bench.check.AnswerDigest;
import io.raftgraph.bench.workload.PaymentWrite;
import io.raftgraph.bench.workload.RiskCheck;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.MutationResult;
import java.util.concurrent.ScheduledExecutorService;

/** One thread's connections to the system under test. Calls and callbacks run on that thread. */
public interface PaymentTarget {
  /** Receives exactly one call for the write and one for each query of a payment. */
  interface Callback {
    void onWriteResult(MutationResult result);

    /** {@code digest} is valid only during the call. */
    void onAnswer(int queryIndex, AnswerDigest digest, long edgesExamined);

    void onWriteFailure(ErrorDetail error);

    void onQueryFailure(ErrorDetail error);
  }

  ScheduledExecutorService getExecutor();

  void sendWrite(int payment, PaymentWrite write, Callback callback);

  void sendCheck(RiskCheck check, Callback callback);
}
