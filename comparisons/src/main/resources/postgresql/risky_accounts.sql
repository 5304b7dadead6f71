SELECT DISTINCT account.source, account.risk
FROM (SELECT target FROM used WHERE source = $1 ORDER BY timestamp_ms DESC, target, key LIMIT 5) device,
  LATERAL (SELECT source, risk FROM used JOIN vertex ON vertex.key = source AND label = 'account'
           WHERE target = device.target AND risk >= {min_risk}
           ORDER BY timestamp_ms DESC, source, used.key LIMIT 20) account
WHERE account.source <> $1
