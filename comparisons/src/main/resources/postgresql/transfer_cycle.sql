WITH hop1 AS MATERIALIZED (
  SELECT target, key, timestamp_ms FROM transfer WHERE source = $1 {amount_filter}
  ORDER BY timestamp_ms DESC, target, key LIMIT 10
), hop2 AS MATERIALIZED (
  SELECT hop1.key AS first_key, next.*
  FROM hop1, LATERAL (SELECT target, key, timestamp_ms FROM transfer
                      WHERE source = hop1.target AND timestamp_ms > hop1.timestamp_ms {amount_filter}
                      ORDER BY timestamp_ms DESC, target, key LIMIT 10) next
  WHERE next.target <> hop1.target
), shortest AS (
  SELECT ARRAY[key] AS keys FROM hop1 WHERE target = $1
  UNION ALL
  SELECT ARRAY[first_key, key] FROM hop2 WHERE target = $1
  UNION ALL
  SELECT ARRAY[hop2.first_key, hop2.key, next.key]
  FROM hop2, LATERAL (SELECT target, key FROM transfer
                      WHERE source = hop2.target AND timestamp_ms > hop2.timestamp_ms {amount_filter}
                      ORDER BY timestamp_ms DESC, target, key LIMIT 10) next
  WHERE next.target = $1
  LIMIT 1
)
SELECT transfer.*
FROM shortest, unnest(keys) WITH ORDINALITY AS step(key, position) JOIN transfer USING (key)
ORDER BY position
