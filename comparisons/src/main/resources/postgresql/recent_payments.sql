SELECT * FROM paid WHERE source = $4 ORDER BY timestamp_ms DESC, target, key LIMIT 20
