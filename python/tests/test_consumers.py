import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import pytest
from local_cluster import (
    SHARD_COUNT,
    TIMEOUT_MS,
    list_keys,
    read_batches,
    wait_until,
    write_vertices,
)

from raftgraph import AsyncClient, RaftGraphError, _subscription, put_vertex


@pytest.mark.parametrize("options", [{}, {"group": "latest"}])
def test_latest_is_fixed_when_start_consumer_returns(client, options):
    label = f"latest{len(options)}"
    write_vertices(client, label, range(10))
    with client.start_consumer(start="LATEST", labels=[label], **options) as consumer:
        keys = write_vertices(client, label, range(10, 110))
        assert list_keys(read_batches(consumer, 100)) == keys


def test_snapshot_tokens_resume_with_the_later_changes(client):
    keys = write_vertices(client, "resume", range(20))
    options = {"labels": ["resume"], "follow": False}
    batches = list(client.start_consumer(start="SNAPSHOT", **options))
    assert list_keys(batches) == keys

    later_keys = write_vertices(client, "resume", range(20, 40))
    tokens = {batch.shard: batch.token for batch in batches}
    assert list_keys(client.start_consumer(tokens=tokens, **options)) == later_keys
    start = datetime(2020, 1, 1, tzinfo=UTC)
    assert list_keys(client.start_consumer(start=start, **options)) == keys + later_keys


def test_stalled_consumer_buffers_one_window_per_shard_and_then_catches_up(client):
    with client.start_consumer(start="LATEST", labels=["window"]) as consumer:
        keys = [
            write_vertices(client, "window", [index], text="x" * 100_000)[0] for index in range(80)
        ]
        deliveries = consumer._session._queue._deliveries.copy()
        assert sum(len(item.encoded_batch) for item in deliveries) < SHARD_COUNT * 700_000
        assert list_keys(read_batches(consumer, len(keys))) == keys


def test_heartbeats_do_not_accumulate_while_the_application_is_busy(client):
    with client.start_consumer(start="LATEST", labels=["busy"]) as consumer:
        time.sleep(4)
        assert len(consumer._session._queue._deliveries) == SHARD_COUNT
        keys = write_vertices(client, "busy", range(10))
        assert list_keys(read_batches(consumer, len(keys))) == keys


def test_heartbeats_leave_a_slow_application_idle_time(client):
    with client.start_consumer(start="LATEST", shards=[0]) as consumer:
        next(consumer)
        start_time_s = time.monotonic()
        time.sleep(0.5)
        next(consumer)
        time.sleep(0.5)
        next(consumer)
        assert time.monotonic() - start_time_s > 2.5


def test_consumer_returns_the_credit_of_fields_with_default_values(client, monkeypatch):
    # Each batch has at least 2 such bytes, so 300 batches of one shard exceed this window.
    monkeypatch.setattr(_subscription, "_WINDOW_BYTES", 512)
    with ThreadPoolExecutor() as executor, client.start_consumer(start="LATEST") as consumer:
        for count in range(300):
            keys = write_vertices(client, "credit", [0], count=count)
            batches = executor.submit(read_batches, consumer, 1).result(TIMEOUT_MS / 1000)
            assert list_keys(batches) == keys


def test_members_hand_over_shards_without_repeats(client):
    options = {"group": "share", "start": "LATEST", "labels": ["share"]}
    first_batches, second_batches, keys = [], [], []

    def write_and_check_second_member():
        keys.extend(write_vertices(client, "share", range(len(keys), len(keys) + 8)))
        return list_keys(second_batches)

    with ThreadPoolExecutor() as executor, client.start_consumer(**options) as first:
        executor.submit(first_batches.extend, first)
        with client.start_consumer(**options) as second:
            while not write_and_check_second_member():
                next_batch = executor.submit(next, second)
                wait_until(
                    lambda future=next_batch: write_and_check_second_member() or future.done()
                )
                second_batches.append(next_batch.result())
            second.mark_handled()
        wait_until(lambda: set(list_keys(first_batches + second_batches)) == set(keys))
    assert list_keys(first_batches + second_batches) == sorted(keys)
    assert sum(batch.type == "REVOKED" for batch in first_batches) == SHARD_COUNT // 2


def test_group_repeats_exactly_the_unhandled_batches(client):
    options = {"group": "repeat", "labels": ["repeat"]}
    with client.start_consumer(start="LATEST", **options) as consumer:
        keys = write_vertices(client, "repeat", range(40))
        handled_batches = read_batches(consumer, 1)
        read_batches(consumer, 1)
    assert list_keys([*handled_batches, *client.start_consumer(follow=False, **options)]) == keys
    assert list_keys(client.start_consumer(follow=False, **options)) == []


def test_removed_member_joins_again_and_misses_nothing(client):
    with client.start_consumer(group="rejoin", start="LATEST", labels=["rejoin"]) as consumer:
        [member] = client.describe_group(group="rejoin")["members"]
        client.leave_group(group="rejoin", member_id=member)
        assert (
            list_keys(client.start_consumer(group="rejoin", labels=["rejoin"], follow=False)) == []
        )
        keys = write_vertices(client, "rejoin", range(40))
        assert list_keys(read_batches(consumer, len(keys))) == keys


def test_cancelled_wait_of_an_async_consumer_loses_no_batch(cluster):
    async def consume_with_cancellations():
        async with AsyncClient(cluster.get_addresses(), timeout_ms=TIMEOUT_MS) as client:
            await client.write(mutations=[put_vertex(vertex=("cancel", key)) for key in "abcdefgh"])
            consumer = await client.start_consumer(
                start="EARLIEST", labels=["cancel"], follow=False
            )
            batches = []
            while True:
                cancelled_wait = asyncio.ensure_future(anext(consumer))
                await asyncio.sleep(0)
                assert cancelled_wait.cancel()
                if (batch := await anext(consumer, None)) is None:
                    return batches
                batches.append(batch)

    assert list_keys(asyncio.run(consume_with_cancellations())) == list("abcdefgh")


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ({}, "shard 0 has no token, so start is required"),
        ({"start": "newest"}, "start must be EARLIEST"),
        ({"start": datetime(2020, 1, 1)}, "with a time zone"),
        ({"start": "LATEST", "label": "x"}, "label is not an option"),
        ({"start": "LATEST", "tokens": {"0": "x"}}, "shard '0' must be an int"),
        ({"start": "LATEST", "labels": [""]}, "INVALID_ARGUMENT"),
        ({"group": "x", "shards": [0]}, "cannot be combined"),
        ({"group": "no-start"}, "must say where it starts"),
        ({"shards": [0], "tokens": {0: "truncated"}}, "TOKEN_INVALID"),
    ],
)
def test_invalid_consumer_is_refused(client, options, expected_message):
    with pytest.raises((RaftGraphError, TypeError, ValueError), match=expected_message):
        next(client.start_consumer(**options))
