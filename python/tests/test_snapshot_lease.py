import time

import pytest
from local_cluster import TIMEOUT_MS, list_keys, run_cluster, write_vertices

from raftgraph import Client, RaftGraphError

LEASE_S = 4


def test_snapshot_lasts_until_its_buffered_rows_are_handled(tmp_path):
    with (
        run_cluster(tmp_path, f"--set=stream.snapshot.lease={LEASE_S}s") as cluster,
        Client(cluster.get_addresses(), timeout_ms=TIMEOUT_MS) as client,
    ):
        write_vertices(client, "lease", range(40))
        with client.start_consumer(start="SNAPSHOT", shards=[0]) as consumer:
            options = {"shards": [0], "tokens": {0: next(consumer).token}, "follow": False}
            time.sleep(2 * LEASE_S)
            assert list_keys(client.start_consumer(**options))

            deadline = time.monotonic() + 2.5 * LEASE_S
            while time.monotonic() < deadline:
                next(consumer)
            with pytest.raises(RaftGraphError, match="TOKEN_EXPIRED"):
                list(client.start_consumer(**options))
