SELECT DISTINCT account.source
FROM (SELECT target FROM used WHERE source = $1 ORDER BY timestamp_ms DESC, target, key LIMIT 5) device,
  LATERAL (SELECT source FROM used WHERE target = device.target
           ORDER BY timestamp_ms DESC, source, key LIMIT 20) account
WHERE account.source <> $1
