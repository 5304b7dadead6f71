SELECT count(*), coalesce(sum(amount), 0) AS sum
FROM (SELECT amount FROM transfer WHERE source = $1 AND timestamp_ms >= $2 AND timestamp_ms < $3 {amount_filter}
      ORDER BY timestamp_ms DESC, target, key LIMIT 500) recent
