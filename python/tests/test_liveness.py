"""Calls and consumers end in time, and a pause of the client fails no later write."""

import asyncio
import functools
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import grpc
import pytest
from local_cluster import SHARD_COUNT, read_batches, wait_until, write_vertices

from raftgraph import AsyncClient, Client, IncompleteWriteError, RaftGraphError, put_vertex
from raftgraph._batching import BatchStream
from raftgraph._routing import Router


@pytest.mark.parametrize("condition_count", [45, 48, 49, 50, 51, 120])
def test_deeply_nested_filter_is_refused(client, condition_count):
    conditions = [{"property": "risk", "exists": True}] * condition_count
    nested = functools.reduce(lambda first, second: {"or": [first, second]}, conditions)
    executor = ThreadPoolExecutor(1)
    call = executor.submit(client.scan_vertices, label="account", filter=nested)
    executor.shutdown(wait=False)
    with pytest.raises(RaftGraphError, match="INVALID_ARGUMENT"):
        call.result(timeout=20)


def test_member_leaves_after_a_break_from_its_loop(client):
    for _ in client.start_consumer(group="abandoned", start="EARLIEST"):
        break
    start_time = time.monotonic()
    wait_until(lambda: not client.describe_group(group="abandoned")["members"])
    assert time.monotonic() - start_time < 20


def test_member_closes_while_no_node_answers(cluster):
    with Client(cluster.get_addresses(), timeout_ms=10_000) as client:
        consumer = client.start_consumer(group="closing", start="LATEST", labels=["closing"])
        read_batches(consumer, len(write_vertices(client, "closing", range(8 * SHARD_COUNT))))
        with cluster.interrupt_nodes(signal.SIGSTOP, *cluster.nodes):
            consumer.mark_handled()
            start_time = time.monotonic()
            consumer.close()
            assert time.monotonic() - start_time < 20


def test_consumer_refreshes_the_routing_table_without_a_failure(client, monkeypatch):
    with client.start_consumer(start="LATEST"):
        reported_times = []
        monkeypatch.setattr(Router, "record_cluster_time", reported_times.append)
        wait_until(lambda: reported_times)


def test_admin_call_that_arrives_after_its_timeout_is_refused(client, monkeypatch):
    wait_until(lambda: client.get_routing()["cluster_time_ms"])
    monkeypatch.setattr(Router, "get_cluster_time_ms", lambda _: 1)
    with pytest.raises(RaftGraphError, match="raftgraph-deadline-time-ms"):
        client.set_edge_ttl(label="unused", ttl_ms=0)


def test_admin_call_moves_to_a_node_that_can_write_its_audit_log(cluster, client):
    # No record can be appended to a directory.
    blocked_path = cluster.directory / "node-1/data/audit/admin-99999998.jsonl"
    blocked_path.mkdir(parents=True)
    try:
        client.set_edge_ttl(label="unused", ttl_ms=0)
    finally:
        blocked_path.rmdir()


def test_admin_call_that_a_paused_node_refuses_is_repeated(cluster, client):
    client.get_routing()
    with cluster.interrupt_nodes(signal.SIGSTOP, *cluster.nodes):
        # A node counts a pause of more than 2 s as a stall.
        time.sleep(3)
    # A node validates the request only after its stall check.
    with pytest.raises(RaftGraphError, match="INVALID_ARGUMENT"):
        client.delete_group(group="")


def test_resent_write_keeps_its_unknown_outcome_before_the_first_connection():
    write = {"mutations": [put_vertex(vertex=("account", "resent"))], "timeout_ms": 200}
    with (
        socket.create_server(("127.0.0.1", 0)) as silent_node,
        closing(Client(f"127.0.0.1:{silent_node.getsockname()[1]}", timeout_ms=20_000)) as client,
    ):
        start_time = time.monotonic()
        with pytest.raises(IncompleteWriteError, match="OUTCOME_UNKNOWN") as failure:
            client.write(**write, request_id="resent", first_attempt_time_ms=1)
        assert failure.value.retry_request["request_id"] == "resent"
        with pytest.raises(RaftGraphError, match="UNAVAILABLE"):
            client.write(**write)
        assert time.monotonic() - start_time < 15


def test_write_succeeds_although_its_upload_exceeds_the_silence_timeout(cluster, monkeypatch):
    write_message = grpc.aio._call.StreamStreamCall.write

    async def write_slowly(call, request):
        await asyncio.sleep(1.5)
        await write_message(call, request)

    monkeypatch.setattr("raftgraph._batching._MAX_SILENCE_TIMEOUT_MS", 1000)
    monkeypatch.setattr(grpc.aio._call.StreamStreamCall, "write", write_slowly)
    monkeypatch.setattr(BatchStream, "_probe_connection", lambda _: asyncio.sleep(0))
    mutation = put_vertex(vertex=("document", "slow"), properties={"text": "x" * 500_000})
    with Client(cluster.get_addresses(), timeout_ms=30_000) as client:
        client.write(mutations=[mutation])


def test_ended_attempts_do_not_stay_queued_while_a_node_reads_nothing(cluster, monkeypatch):
    streams = set()
    with Client(cluster.get_addresses()) as client:
        client.get(vertex=("account", "unread"))
        monkeypatch.setattr(BatchStream, "_take_request", lambda stream: streams.add(stream))
        with pytest.raises(RaftGraphError, match="UNAVAILABLE"):
            client.get(vertex=("account", "unread"), timeout_ms=50)
        assert streams
        assert not any(attempt.outcome.done() for stream in streams for attempt in stream._unsent)


def test_new_write_replaces_an_outdated_cluster_time(cluster, monkeypatch):
    with Client(cluster.get_addresses()) as client:
        write = {"mutations": [put_vertex(vertex=("account", "outdated"))]}
        cluster_time_ms = client.write(**write)["cluster_time_ms"]
        outdated_times = [cluster_time_ms - 3_600_000]
        get_time_ms = Router.get_cluster_time_ms
        monkeypatch.setattr(
            Router,
            "get_cluster_time_ms",
            lambda router: outdated_times.pop() if outdated_times else get_time_ms(router),
        )
        assert not client.write(**write).get("duplicate")
        assert not outdated_times

        with pytest.raises(IncompleteWriteError, match="older than write"):
            client.write(**write, first_attempt_time_ms=cluster_time_ms - 3_600_000, timeout_ms=500)


@pytest.mark.parametrize(("reported_time_ms", "expected_time_ms"), [(5000, 5000), (0, 1)])
def test_retry_request_has_a_time(cluster, monkeypatch, reported_time_ms, expected_time_ms):
    with Client(cluster.get_addresses(), timeout_ms=1000) as client:
        write = {"mutations": [put_vertex(vertex=("account", "unanswered"))]}
        client.write(**write, timeout_ms=30_000)
        monkeypatch.setattr(Router, "get_cluster_time_ms", lambda _: reported_time_ms)
        with (
            cluster.interrupt_nodes(signal.SIGSTOP, *cluster.nodes),
            pytest.raises(IncompleteWriteError) as failure,
        ):
            client.write(**write)
    assert failure.value.retry_request["first_attempt_time_ms"] == expected_time_ms


def test_closed_event_loops_cause_no_logged_error(cluster, caplog):
    async def read_vertex():
        async with AsyncClient(cluster.get_addresses()) as client:
            await client.get(vertex=("account", "closed"))

    for _ in range(50):
        asyncio.run(read_vertex())

    assert caplog.messages == []
