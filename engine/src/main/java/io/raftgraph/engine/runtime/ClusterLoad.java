package io.raftgraph.engine.runtime;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/**
 * The load that this node's requests meet, on its own loops and on those of its peers. Bulk
 * requests and background work both follow it. {@link PeerProber} exchanges it with the peers.
 * Thread-safe.
 */
public final class ClusterLoad {
  /** The interval at which {@link #getDelayNs} changes. */
  public static final long PERIOD_NS = LoopDelay.PERIOD_NS;

  private static final long LIVE_TRAFFIC_MEMORY_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Outlasts the gaps of a fluctuating overload, and the retries that follow it. */
  private static final long OVERLOAD_MEMORY_NS = TimeUnit.SECONDS.toNanos(2);

  /** The load of one node, as its probes carry it. */
  record Report(long delayNs, boolean hasLiveTraffic) {
    static final Report IDLE = new Report(0, false);

    static Report read(WireReader input) {
      return new Report(input.readVarint(), input.readBoolean());
    }

    void write(WireWriter output) {
      output.writeVarint(delayNs).writeBoolean(hasLiveTraffic);
    }
  }

  private final List<LoopDelay> loopDelays = new CopyOnWriteArrayList<>();
  private volatile Report peerLoad = Report.IDLE;
  private volatile long liveRequestTimeNs = PeerRecord.NEVER;
  private volatile long overloadTimeNs = PeerRecord.NEVER;

  ClusterLoad() {}

  /** Returns the measurement for one more loop of this node. */
  LoopDelay addLoop() {
    loopDelays.add(new LoopDelay());
    return loopDelays.getLast();
  }

  /**
   * Returns the {@link LoopDelay} of this node or of its median peer, whichever is longer. A single
   * slow peer does not count, because {@link PeerHealth} moves its load away.
   */
  public long getDelayNs(long nowNs) {
    return Math.max(createReport(nowNs).delayNs(), peerLoad.delayNs());
  }

  /** Returns whether this node or a peer has lately received a request of live priority. */
  public boolean hasLiveTraffic(long nowNs) {
    return peerLoad.hasLiveTraffic() || hasOwnLiveTraffic(nowNs);
  }

  public void recordLiveRequest(long nowNs) {
    liveRequestTimeNs = nowNs;
  }

  /**
   * Notes that a loop of this node holds live requests back, or gives all its time to bulk ones.
   */
  public void recordOverload(long nowNs) {
    overloadTimeNs = nowNs;
  }

  public boolean isOverloaded(long nowNs) {
    return nowNs - overloadTimeNs < OVERLOAD_MEMORY_NS;
  }

  /** Returns the load of this node, with the delay of its slowest loop. */
  Report createReport(long nowNs) {
    long delayNs = 0;
    for (LoopDelay loopDelay : loopDelays) {
      delayNs = Math.max(delayNs, loopDelay.getDelayNs(nowNs));
    }
    return new Report(delayNs, hasOwnLiveTraffic(nowNs));
  }

  private boolean hasOwnLiveTraffic(long nowNs) {
    return nowNs - liveRequestTimeNs < LIVE_TRAFFIC_MEMORY_NS;
  }

  void setPeerReports(List<Report> reports) {
    long[] delaysNs = reports.stream().mapToLong(Report::delayNs).sorted().toArray();
    peerLoad =
        new Report(
            delaysNs.length == 0 ? 0 : delaysNs[(delaysNs.length - 1) / 2],
            reports.stream().anyMatch(Report::hasLiveTraffic));
  }
}
