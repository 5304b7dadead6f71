# Example Prometheus alert rules for a scrape job named raftgraph.
# docs/operating/runbook.md has a section for each alert.
groups:
  - name: raftgraph
    rules:
      - alert: ShardWithoutLeader
        expr: raftgraph_replicas_leaderless > 0 or raftgraph_shards_unreachable > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} reaches no leader of {{ $value }} shards"}

      # With tokens, a node that reaches no majority refuses scrapes, which ends all alerts on its metrics.
      - alert: MajorityUnavailable
        expr: avg(up{job="raftgraph"}) <= 0.5
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "At least half of the nodes are down or reach no majority"}

      - alert: RebootedNodeWaiting
        expr: raftgraph_replicas_confirmable > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} was rebooted, and {{ $value }} of its replicas wait for a node that is down, or for an operator"}

      - alert: WritesRefused
        expr: raftgraph_replicas_refusing_puts > 0
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is out of disk or graph memory"}

      - alert: ConsumerTokenExpiring
        expr: raftgraph_group_token_expiry_seconds < 4 * 3600
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Group {{ $labels.group }} loses its position within 4 hours"}

      - alert: ConsumerGroupLagging
        expr: raftgraph_group_lag_seconds > 60 and deriv(raftgraph_group_lag_seconds[2m]) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} is {{ $value }} s behind, and its lag is growing"}

      - alert: ReplicasSuspended
        expr: raftgraph_replicas_suspended > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is short of disk or memory, and {{ $value }} shards run without it"}

      - alert: AuditLogFailing
        expr: increase(raftgraph_audit_failures_total[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot write its audit log"}

      - alert: NodeDown
        expr: up{job="raftgraph"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer"}

      - alert: NodeSlow
        expr: avg_over_time(raftgraph_node_slow[10m]) > 0.5
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is slower than its peers, which carry its load"}

      - alert: ReplicaBehind
        expr: >-
          raftgraph_replicas_recovering + raftgraph_replicas_repairing > 0
          or raftgraph_replica_lag_entries > 10000
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Replicas on {{ $labels.instance }} do not catch up"}

      - alert: CorruptionDetected
        expr: raftgraph_damaged_files_total > 0 unless raftgraph_damaged_files_total == raftgraph_damaged_files_total offset 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} found a corrupt file"}

      - alert: InternalError
        expr: increase(raftgraph_internal_errors_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "An exception ended a read or a task on {{ $labels.instance }}"}

      - alert: Overloaded
        expr: sum by (instance) (rate(raftgraph_request_errors_total{code="OVERLOADED"}[1m])) > 10
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses requests"}

      - alert: SlowRequests
        expr: >-
          histogram_quantile(0.99, sum by (le, method)
          (rate(raftgraph_request_duration_seconds_bucket{method=~"write|traverse"}[5m]))) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The p99 of {{ $labels.method }} is above 50 ms"}

      - alert: SlowDisk
        expr: histogram_quantile(0.99, rate(raftgraph_wal_fsync_duration_seconds_bucket[5m])) > 0.025
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The p99 of WAL write and sync on {{ $labels.instance }} is above 25 ms"}

      - alert: CapacityLow
        expr: >-
          disk_free_bytes{job="raftgraph"} / disk_total_bytes < 0.2
          or raftgraph_graph_memory_ratio > 0.8
          or raftgraph_memory_limit_ratio > 0.8
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has used 80% of its disk or graph memory"}

      - alert: TraversalIndexUnavailable
        expr: raftgraph_index_building > 0 or raftgraph_index_memory_ratio > 0.9
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The traversal index of {{ $labels.instance }} is not ready, or nearly out of memory"}

      - alert: CertificateExpiring
        expr: raftgraph_certificate_expiry_seconds < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days"}

      - alert: OutboxBacklog
        expr: sum by (instance) (raftgraph_outbox_bytes) > 8e6
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Edges on {{ $labels.instance }} wait for their target shards"}

      - alert: RetentionShortened
        expr: raftgraph_retention_effective_seconds < 12 * 3600
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "A log on {{ $labels.instance }} holds less than 12 hours"}
