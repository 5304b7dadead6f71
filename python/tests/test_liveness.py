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

from raftgraph import Client, IncompleteWriteError, RaftGraphError, _clock, put_vertex
from raftgraph._batching import BatchStream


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
        monkeypatch.setattr(_clock.ClusterClock, "observe_time", reported_times.append)
        wait_until(lambda: reported_times)


def test_admin_call_that_arrives_after_its_timeout_is_refused(client, monkeypatch):
    wait_until(lambda: client.get_routing()["cluster_time_ms"])
    monkeypatch.setattr(_clock.ClusterClock, "get_time_ms", lambda _: 1)
    with pytest.raises(RaftGraphError, match="raftgraph-deadline-time-ms"):
        client.set_edge_ttl(label="unused", ttl_ms=0)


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


def test_estimate_ignores_a_report_that_waited_during_a_pause(monkeypatch):
    now_ms = 0
    monkeypatch.setattr(_clock, "_read_clocks", lambda: (now_ms, now_ms))
    clock = _clock.ClusterClock()
    clock.observe_time(1_000_000)
    now_ms = 600_000
    clock.observe_time(1_000_001)
    assert clock.get_time_ms() == 1_600_000

    now_ms += 2000
    clock.observe_time(1_002_001)
    assert clock.get_time_ms() == 1_002_001


def test_retry_request_has_a_time_after_a_step_of_the_wall_clock(cluster, monkeypatch):
    with Client(cluster.get_addresses(), timeout_ms=1000) as client:
        write = {"mutations": [put_vertex(vertex=("account", "stepped"))]}
        start_time_ms = client.write(**write, timeout_ms=30_000)["cluster_time_ms"]
        with cluster.interrupt_nodes(signal.SIGSTOP, *cluster.nodes):
            read_clocks = _clock._read_clocks
            monkeypatch.setattr(_clock, "_read_clocks", lambda: (read_clocks()[0], 1e15))
            with pytest.raises(IncompleteWriteError) as failure:
                client.write(**write)
    assert abs(failure.value.retry_request["first_attempt_time_ms"] - start_time_ms) < 10_000
