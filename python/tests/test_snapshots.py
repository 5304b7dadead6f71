import asyncio
import time

import pytest
from local_cluster import (
    SHARD_COUNT,
    TIMEOUT_MS,
    list_keys,
    read_batches,
    run_cluster,
    write_vertices,
)

from raftgraph import AsyncClient, Client, RaftGraphError

LEASE_S = 4


@pytest.mark.parametrize("options", [{"shards": [0]}, {"group": "release"}])
def test_snapshot_lasts_until_its_buffered_rows_are_handled(tmp_path, options):
    with (
        run_cluster(tmp_path, f"--set=stream.snapshot.lease={LEASE_S}s", shard_count=1) as cluster,
        Client(cluster.get_addresses(), timeout_ms=TIMEOUT_MS) as client,
    ):
        write_vertices(client, "release", range(40))
        with client.start_consumer(start="SNAPSHOT", **options) as consumer:
            tokens = {0: next(consumer).token}
            time.sleep(2 * LEASE_S)
            # This reader stops within the snapshot, so it releases nothing.
            with client.start_consumer(tokens=tokens) as reader:
                assert list_keys(read_batches(reader, 40))

            deadline = time.monotonic() + 2.5 * LEASE_S
            while time.monotonic() < deadline:
                next(consumer)
            with pytest.raises(RaftGraphError, match="TOKEN_EXPIRED"):
                list(client.start_consumer(tokens=tokens, follow=False))


def test_member_acknowledges_the_heartbeats_of_a_resumed_snapshot(tmp_path):
    with (
        run_cluster(
            tmp_path, "--nodes=1", "--set=stream.history.rate=50KiB", shard_count=1
        ) as cluster,
        Client(cluster.get_addresses(), timeout_ms=TIMEOUT_MS) as client,
    ):
        for start_index in range(0, 50_000, 5000):
            write_vertices(client, "account", range(start_index, start_index + 5000))
        for first_type in "SNAPSHOT_BEGIN", "HEARTBEAT":
            with client.start_consumer(group="shops", start="SNAPSHOT", labels=["shop"]) as member:
                first = next(member)
                last = next(batch for batch in member if batch.token != first.token)
                member.mark_handled()
            assert (first.type, last.type) == (first_type, "HEARTBEAT")
            assert client.describe_group(group="shops")["shards"][0]["token"] == last.token


def test_removed_member_gets_no_buffered_snapshot_begin(tmp_path):
    options = {"group": "index", "start": "SNAPSHOT", "follow": False}

    async def list_types_after_pause(addresses):
        async with (
            AsyncClient(addresses, timeout_ms=TIMEOUT_MS) as client,
            await client.start_consumer(**options) as member,
        ):
            assert (await anext(member)).type == "SNAPSHOT_BEGIN"
            await asyncio.sleep(1)
            # Blocks this loop until the other member has taken over and read all shards.
            with Client(addresses, timeout_ms=TIMEOUT_MS) as other_client:
                list(other_client.start_consumer(**options))
            return [batch.type async for batch in member]

    with run_cluster(tmp_path, "--nodes=1") as cluster:
        types = asyncio.run(list_types_after_pause(cluster.get_addresses()))
    assert "REVOKED" in types
    assert "SNAPSHOT_BEGIN" not in types


def test_stale_snapshot_begin_is_requested_again_after_a_reconnection(cluster):
    async def read_snapshots():
        async with (
            AsyncClient(cluster.get_addresses(), timeout_ms=TIMEOUT_MS) as client,
            await client.start_consumer(group="stale", start="SNAPSHOT", labels=["a"]) as member,
        ):
            state = member._session
            begun_shards = {(await anext(member)).shard}
            subscriptions = [owned.subscription for owned in state._member._shards.values()]
            for subscription in subscriptions:
                await subscription.positioned.wait()
                subscription._task.cancel()
                subscription._task = state._context.tasks.start_task(subscription._follow_shard())
            await asyncio.sleep(1.5)
            state._queue.session_deadline_s = 0
            while len(begun_shards) < SHARD_COUNT:
                batch = await anext(member)
                assert (batch.type == "SNAPSHOT_BEGIN") == (batch.shard not in begun_shards)
                begun_shards.add(batch.shard)

    asyncio.run(asyncio.wait_for(read_snapshots(), TIMEOUT_MS / 1000))


def test_join_that_revokes_shards_discards_their_batches_without_yielding(cluster):
    async def revoke_shards():
        async with (
            AsyncClient(cluster.get_addresses(), timeout_ms=TIMEOUT_MS) as client,
            await client.start_consumer(group="revoked", start="SNAPSHOT", labels=["a"]) as member,
        ):
            state = member._session
            await anext(member)
            for owned in state._member._shards.values():
                await owned.subscription.positioned.wait()
            assert state._queue._has_valid_delivery()

            state._member._apply_assignments({})

            assert not state._queue._has_valid_delivery()

    asyncio.run(asyncio.wait_for(revoke_shards(), TIMEOUT_MS / 1000))
