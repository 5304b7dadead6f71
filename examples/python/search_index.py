"""Usage: search_index.py ADDRESS DATABASE_FILE [--no-follow]. Indexes the words of vertex names."""

import sqlite3
import sys

from raftgraph import Client

if len(sys.argv) < 3:
    sys.exit(__doc__)
database = sqlite3.connect(sys.argv[2])
database.execute("CREATE TABLE IF NOT EXISTS tokens (shard PRIMARY KEY, token)")
database.execute("CREATE TABLE IF NOT EXISTS words (shard, vertex, word, UNIQUE (vertex, word))")
with Client(sys.argv[1]) as client:
    for batch in client.start_consumer(
        tokens=dict(database.execute("SELECT shard, token FROM tokens")),
        start="SNAPSHOT",
        restart_expired=True,
        operations=["PUT_VERTEX", "DELETE_VERTEX"],
        follow="--no-follow" not in sys.argv,
    ):
        if batch.type == "SNAPSHOT_BEGIN":
            database.execute("DELETE FROM words WHERE shard = ?", [batch.shard])
        for event in batch.rows or batch.changes:
            # A label may contain the separator.
            label = event["vertex"]["label"].replace("%", "%25").replace(":", "%3A")
            vertex = f"{label}:{event['vertex']['key']}"
            database.execute("DELETE FROM words WHERE vertex = ?", [vertex])
            for word in str(event.get("after", {}).get("name", "")).lower().split():
                database.execute("REPLACE INTO words VALUES (?, ?, ?)", [batch.shard, vertex, word])
        database.execute("REPLACE INTO tokens VALUES (?, ?)", [batch.shard, batch.token])
        database.commit()
