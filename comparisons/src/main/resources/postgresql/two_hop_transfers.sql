SELECT DISTINCT hop2.target
FROM (SELECT target FROM transfer WHERE source = $1 {amount_filter} ORDER BY timestamp_ms DESC, target, key LIMIT 10) hop1,
  LATERAL (SELECT target FROM transfer WHERE source = hop1.target {amount_filter}
           ORDER BY timestamp_ms DESC, target, key LIMIT 10) hop2
