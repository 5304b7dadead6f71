CREATE UNIQUE INDEX ON vertex (key, label);
CREATE UNIQUE INDEX ON paid (key);
CREATE UNIQUE INDEX ON transfer (key);
CREATE UNIQUE INDEX ON used (key);
CREATE INDEX ON paid (source, timestamp_ms DESC, target, key) INCLUDE (amount, currency, channel);
CREATE INDEX ON transfer (source, timestamp_ms DESC, target, key) INCLUDE (amount);
CREATE INDEX ON used (source, timestamp_ms DESC, target, key);
CREATE INDEX ON used (target, timestamp_ms DESC, source, key);
