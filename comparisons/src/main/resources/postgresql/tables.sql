CREATE TABLE vertex (key {vertex_key_type} NOT NULL, label text NOT NULL, risk int NOT NULL, last_payment int) WITH (fillfactor = 90);
CREATE TABLE owns (timestamp_ms bigint NOT NULL, source {vertex_key_type} NOT NULL, target {vertex_key_type} NOT NULL, key text NOT NULL);
CREATE TABLE used (LIKE owns, count int NOT NULL, last_payment int);
CREATE TABLE paid (LIKE owns, amount int NOT NULL, currency text NOT NULL, channel text NOT NULL);
CREATE TABLE transfer (LIKE paid);
