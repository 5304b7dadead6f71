package io.raftgraph.bench.load;

import io.raftgraph.bench.check.AnswerDigest;
import io.raftgraph.bench.check.AnswerLog;
import io.raftgraph.bench.check.WriteHistory;
import io.raftgraph.bench.workload.RiskCheck;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.MutationResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Sends the payments of one run, and records their latencies, acknowledgements and answers. */
public final class PaymentLoad {
  public static final Duration CHECK_LIMIT = Duration.ofMillis(50);
  public static final Duration WRITE_LIMIT = Duration.ofMillis(25);
  private static final Duration SEND_DELAY_LIMIT = Duration.ofMillis(5);

  private final Workload workload;
  private final Schedule schedule;
  private final Partition partition;
  private final Set<PaymentPart> parts;
  private final WriteHistory history;
  private final int firstPayment;
  private final OpenLoopDriver driver;
  private final AnswerLog answers;
  private final LatencySeries writeLatencies;
  private final LatencySeries checkLatencies;
  private final LatencySeries sendDelays;
  private final LongAdder edgesExamined = new LongAdder();
  private final LongAdder indexedCheckCount = new LongAdder();
  private final List<LongAdder> indexedCountsByQuery =
      Stream.generate(LongAdder::new).limit(RiskCheck.QUERY_COUNT).toList();
  private final Map<ErrorCode, Failures> failuresByCode = new ConcurrentHashMap<>();

  /** The failed requests with one error code, warm-up included. */
  public record Failures(AtomicLong count, String firstMessage) {}

  /**
   * Allocates the run's records. The run continues after the last payment of {@code history}.
   *
   * @param partition this process's share of the schedule
   * @param maxClockSkew how much earlier than intended another process may send its payments
   */
  public PaymentLoad(
      Workload workload,
      Schedule schedule,
      Partition partition,
      Set<PaymentPart> parts,
      Duration maxClockSkew,
      WriteHistory history) {
    this.workload = workload;
    this.schedule = schedule;
    this.partition = partition;
    this.parts = parts;
    this.history = history;
    firstPayment = history.getEndPayment();
    driver = new OpenLoopDriver(schedule, partition);
    writeLatencies = new LatencySeries(schedule, WRITE_LIMIT);
    sendDelays = new LatencySeries(schedule, SEND_DELAY_LIMIT);
    checkLatencies = new LatencySeries(schedule, CHECK_LIMIT);
    history.prepareRun(
        Math.addExact(firstPayment, schedule.getOperationCount()),
        payment ->
            payment < firstPayment
                ? 0
                : Schedule.toTick(
                    getIntendedNs(payment) - (isOwnPayment(payment) ? 0 : maxClockSkew.toNanos())));
    answers =
        new AnswerLog(
            partition.getSize(schedule.getOperationCount()),
            this::getPayment,
            workload.getDataSet().getVariant());
  }

  public void start(List<? extends PaymentTarget> targets) {
    driver.start(
        targets.stream().map(PaymentTarget::getExecutor).toList(),
        (lane, row, intendedNs) -> new Payment(row, intendedNs).sendRequests(targets.get(lane)));
  }

  public OpenLoopDriver getDriver() {
    return driver;
  }

  /** Returns whether this process sends {@code payment} in this run. */
  public boolean isOwnPayment(int payment) {
    return payment >= firstPayment
        && payment < history.getEndPayment()
        && partition.contains(payment - firstPayment);
  }

  public long getIntendedNs(int payment) {
    return schedule.getIntendedNs(payment - firstPayment);
  }

  /** Returns the latency limits that the run has exceeded, whatever its remaining payments do. */
  public List<String> listFailedLimits(long undecidedCount) {
    long paymentCount = schedule.getMeasuredCount() / partition.count();
    List<String> failedLimits = new ArrayList<>();
    if ((checkLatencies.getMissCount() + undecidedCount) * 1000 > paymentCount) {
      failedLimits.add("99.9% of risk checks within 50 ms");
    }
    if (writeLatencies.getMissCount() * 100 > paymentCount) {
      failedLimits.add("write p99 at most 25 ms");
    }
    return failedLimits;
  }

  public AnswerLog getAnswers() {
    return answers;
  }

  public LatencySeries getWriteLatencies() {
    return writeLatencies;
  }

  public LatencySeries getSendDelays() {
    return sendDelays;
  }

  public LatencySeries getCheckLatencies() {
    return checkLatencies;
  }

  /** Returns the edges that the risk checks of the measured period examined. */
  public long getEdgesExamined() {
    return edgesExamined.sum();
  }

  /** Returns the risk checks of the measured period whose queries the index all answered. */
  public long getIndexedCheckCount() {
    return indexedCheckCount.sum();
  }

  /** Returns the answers of the index in the measured period, by the query's index in its check. */
  public List<Long> getIndexedCountsByQuery() {
    return indexedCountsByQuery.stream().map(LongAdder::sum).toList();
  }

  public Map<ErrorCode, Failures> getFailures() {
    return new TreeMap<>(failuresByCode);
  }

  private int getPayment(int row) {
    return firstPayment + partition.getItem(row);
  }

  private void countFailure(ErrorDetail error) {
    failuresByCode
        .computeIfAbsent(error.getCode(), _ -> new Failures(new AtomicLong(), error.getMessage()))
        .count()
        .incrementAndGet();
  }

  private final class Payment implements PaymentTarget.Callback {
    private final int row;
    private final long intendedNs;
    private final int sendTick;
    private int pendingQueryCount = parts.contains(PaymentPart.CHECKS) ? RiskCheck.QUERY_COUNT : 0;
    private boolean writePending = parts.contains(PaymentPart.WRITES);
    private boolean queryFailed;
    private long examinedCount;
    private int indexedCount;

    Payment(int row, long intendedNs) {
      this.row = row;
      this.intendedNs = intendedNs;
      long nowNs = schedule.getElapsedNs();
      sendTick = Schedule.toTick(nowNs);
      sendDelays.recordLatency(intendedNs, nowNs, true);
    }

    void sendRequests(PaymentTarget target) {
      int payment = getPayment(row);
      if (writePending) {
        target.sendWrite(payment, workload.getWrite(payment), this);
      }
      if (pendingQueryCount > 0) {
        target.sendCheck(workload.getRiskCheck(payment), this);
      }
    }

    @Override
    public void onWriteResult(MutationResult result) {
      long nowNs = schedule.getElapsedNs();
      history.recordAcknowledgement(getPayment(row), result, Schedule.toTick(nowNs));
      completeWrite(nowNs, true);
    }

    @Override
    public void onWriteFailure(ErrorDetail error) {
      countFailure(error);
      if (error.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
        history.recordRefusal(getPayment(row));
      }
      completeWrite(schedule.getElapsedNs(), false);
    }

    @Override
    public void onAnswer(int queryIndex, AnswerDigest digest, long edgeCount) {
      long nowNs = schedule.getElapsedNs();
      answers.recordAnswer(row, queryIndex, sendTick, Schedule.toTick(nowNs), digest);
      examinedCount += edgeCount;
      if (digest.isFromIndex() && schedule.getSecond(intendedNs) >= 0) {
        indexedCountsByQuery.get(queryIndex).increment();
        if (++indexedCount == RiskCheck.QUERY_COUNT) {
          indexedCheckCount.increment();
        }
      }
      completeQuery(nowNs);
    }

    @Override
    public void onQueryFailure(ErrorDetail error) {
      countFailure(error);
      queryFailed = true;
      completeQuery(schedule.getElapsedNs());
    }

    private void completeWrite(long nowNs, boolean succeeded) {
      writeLatencies.recordLatency(intendedNs, nowNs, succeeded);
      writePending = false;
      if (pendingQueryCount == 0) {
        driver.markCompleted();
      }
    }

    private void completeQuery(long nowNs) {
      if (--pendingQueryCount > 0) {
        return;
      }
      checkLatencies.recordLatency(intendedNs, nowNs, !queryFailed);
      edgesExamined.add(schedule.getSecond(intendedNs) < 0 ? 0 : examinedCount);
      if (!writePending) {
        driver.markCompleted();
      }
    }
  }
}
