import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import TIMEOUT_MS, list_keys, read_batches, wait_until, write_vertices

from raftgraph import IncompleteWriteError, put_vertex
from raftgraph._subscription import Subscription

WRITER_COUNT = 8


def increment_until_stopped(client, vertex, counts, stopped):
    while not stopped.is_set():
        client.write(mutations=[put_vertex(vertex=vertex, increments={"count": 1})])
        counts[vertex] += 1
        assert client.get(vertex=vertex)["properties"]["count"] == counts[vertex]


def find_serving_node(consumer):
    calls = consumer._session._context.calls._calls.copy()
    return min(calls, key=lambda node: calls[node].is_closed)


def wait_for_progress(counts, writers):
    targets = {vertex: count + 5 for vertex, count in counts.items()}
    wait_until(
        lambda: (
            any(writer.done() for writer in writers)
            or all(counts[vertex] >= target for vertex, target in targets.items())
        )
    )


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
def test_each_write_applies_and_arrives_once_through_a_failure(cluster, client, signal_number):
    label = signal_number.name
    counts = {(label, str(index)): 0 for index in range(WRITER_COUNT)}
    consumer = client.start_consumer(start="LATEST", labels=[label])
    member = client.start_consumer(start="LATEST", labels=[label], group=label)
    stopped = threading.Event()
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [
            executor.submit(increment_until_stopped, client, vertex, counts, stopped)
            for vertex in counts
        ]
        try:
            wait_for_progress(counts, writers)
            with cluster.interrupt_nodes(signal_number, find_serving_node(consumer)):
                wait_for_progress(counts, writers)
                stopped.set()
                for writer in writers:
                    writer.result()
                for reader in consumer, member:
                    values = {vertex: [] for vertex in counts}
                    for batch in read_batches(reader, sum(counts.values())):
                        for change in batch.changes:
                            values[label, change["vertex"]["key"]].append(change["after"]["count"])
                    assert values == {
                        key: list(range(1, count + 1)) for key, count in counts.items()
                    }
        finally:
            stopped.set()


def test_unanswered_write_is_reported_as_unknown_and_its_retry_applies_once(cluster, client):
    mutations = [put_vertex(vertex=("unknown", "a"), increments={"count": 1})]
    client.write(mutations=mutations)
    with (
        cluster.interrupt_nodes(signal.SIGSTOP, 1, 2, 3),
        pytest.raises(IncompleteWriteError, match="OUTCOME_UNKNOWN") as failure,
    ):
        client.write(mutations=mutations, timeout_ms=300)
    retry_request = failure.value.retry_request | {"timeout_ms": TIMEOUT_MS}
    client.write(**retry_request)
    assert client.write(**retry_request)["duplicate"]
    assert client.get(vertex=("unknown", "a"))["properties"] == {"count": 2}


def test_consumer_leaves_a_lagging_node_for_one_that_it_names(cluster, client, monkeypatch):
    targets = []
    select_move = Subscription._select_move

    def record_move(*arguments):
        targets.append(select_move(*arguments))
        return targets[-1]

    monkeypatch.setattr(Subscription, "_select_move", record_move)
    consumer = client.start_consumer(start="LATEST", labels=["lagging"])
    keys = write_vertices(client, "lagging", range(20))
    with cluster.interrupt_nodes(signal.SIGSTOP, *{1, 2, 3} - {find_serving_node(consumer)}):
        wait_until(lambda: any(targets))
    keys += write_vertices(client, "lagging", range(20, 40))
    assert list_keys(read_batches(consumer, len(keys))) == keys
