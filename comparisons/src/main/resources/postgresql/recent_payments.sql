SELECT * FROM paid WHERE source = $1 ORDER BY timestamp_ms DESC, target, key LIMIT 20
