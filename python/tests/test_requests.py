import asyncio
import socket

import pytest
from local_cluster import SHARD_COUNT, TIMEOUT_MS

from raftgraph import AsyncClient, Client, RaftGraphError, _schema, put_edge, put_vertex
from raftgraph._batching import BatchStream
from raftgraph._encoding import encode_message


def write_chain(client, label):
    """Writes the edges a-b, b-c and c-d, with rising timestamps and amounts."""
    client.write(
        mutations=[
            put_edge(
                source=(label, source),
                label=label,
                target=(label, target),
                timestamp_ms=index,
                properties={"amount": 100 * index},
            )
            for index, (source, target) in enumerate(["ab", "bc", "cd"], start=1)
        ]
    )


def test_values_keep_their_types(client):
    vertex = ("values", "é")
    properties = {"s": "", "i": -(2**63), "f": 3.0, "b": False, "list": [1, "x", 0.5], "empty": []}
    client.write(mutations=[put_vertex(vertex=vertex, properties={**properties, "removed": 1})])
    client.write(mutations=[put_vertex(vertex=vertex, properties={"removed": None})])
    assert repr(client.get(vertex=vertex)["properties"]) == repr(dict(sorted(properties.items())))


def test_write_can_wait_for_the_source_only(client):
    edge = put_edge(source=("early", "a"), label="early", target=("early", "b"))
    client.write(mutations=[edge], wait_for="SOURCE")
    assert len(client.traverse(start=[("early", "a")], steps=[{}])["vertices"]) == 1


def test_queries_accept_the_vertices_of_earlier_results(client):
    write_chain(client, "chain")
    [second] = client.traverse(start=[("chain", "a")], steps=[{}])["vertices"]
    [path] = client.find_paths(start=second, target=("chain", "d"), step={}, max_hops=3)["paths"]
    assert [edge["properties"]["amount"] for edge in path["edges"]] == [200, 300]
    assert len(client.get_subgraph(start=second, step={}, max_hops=1)["edges"]) == 1


@pytest.mark.parametrize(
    ("edge_filter", "expected_count"),
    [
        ({"property": "amount", "in": [100, 5]}, 1),
        ({"property": "amount", "gte": 0, "in": []}, 0),
        ({"or_": []}, 0),
        ({"not": {"property": "amount", "eq": 0}}, 1),
    ],
)
def test_filters_keep_empty_lists_and_zeros(client, edge_filter, expected_count):
    write_chain(client, "filter")
    response = client.traverse(start=[("filter", "a")], steps=[{"edge_filter": edge_filter}])
    assert len(response["vertices"]) == expected_count


def test_multi_read_returns_each_result_or_error(client):
    write_chain(client, "multi")
    steps = [{"direction": "IN"}, {"direction": "IN"}]
    vertex, sources, invalid = client.multi_read(
        reads=[
            {"get": {"vertex": ("multi", "a")}},
            {"traverse": {"start": [("multi", "d")], "steps": steps}},
            {"get": {}},
        ]
    )["results"]
    assert vertex["get"]["found"]
    assert sources["traverse"]["vertices"] == [{"label": "multi", "key": "b"}]
    assert invalid["error"]["code"] == "INVALID_ARGUMENT"


def test_window_limit_refuses_the_payment_that_exceeds_it(client):
    def pay(key, amount):
        payment = put_edge(
            source=("card", "limited"),
            label="paid",
            target=("merchant", "m1"),
            key=key,
            properties={"amount": amount},
            if_within=[{"window_ms": 86_400_000, "property": "amount", "max_sum": 1000}],
        )
        return client.write(mutations=[payment])["results"][0]["outcome"]

    assert pay("p1", 700) == "CREATED"
    with pytest.raises(RaftGraphError, match=r"CONDITION_FAILED.*if_within\[0\].max_sum"):
        pay("p2", 301)
    assert pay("p3", 300) == "CREATED"


def test_write_conditions_refuse_a_missing_or_changed_element(client):
    vertex = ("payment", "p1")
    is_pending = {"property": "status", "in": ["pending"]}
    update = put_vertex(vertex=vertex, properties={"status": "settled"}, if_match=is_pending)
    with pytest.raises(RaftGraphError, match="CONDITION_FAILED"):
        client.write(mutations=[put_vertex(vertex=vertex, if_exists=True)])
    client.write(mutations=[put_vertex(vertex=vertex, properties={"status": "pending"})])
    assert client.write(mutations=[update])["results"][0]["outcome"] == "UPDATED"
    with pytest.raises(RaftGraphError, match="CONDITION_FAILED"):
        client.write(mutations=[update])


def test_refusals_have_the_code_of_the_server(client):
    with pytest.raises(RaftGraphError, match="CONDITION_FAILED"):
        client.write(mutations=[put_vertex(vertex=("absent", "a"), expected_version=9)])
    with pytest.raises(RaftGraphError, match="INVALID_ARGUMENT: group absent does not exist"):
        client.describe_group(group="absent")


def test_large_response_arrives_and_large_request_is_refused(client):
    edges = [
        put_edge(
            source=("large", "a"),
            label="large",
            target=("large", key),
            properties={"text": "x" * 1_000_000},
        )
        for key in "bcdef"
    ]
    with pytest.raises(RaftGraphError, match="LIMIT_EXCEEDED"):
        client.write(mutations=edges)
    for edge in edges:
        client.write(mutations=[edge])
    assert len(client.traverse(start=[("large", "a")], steps=[{}], result="EDGES")["edges"]) == 5


def test_client_computes_the_shard_that_the_server_uses(client):
    descriptor = _schema.METHODS["GraphService/Write"].input_type
    shards = set()
    for length in range(1, 400, 13):
        edge = put_edge(source=("routed", "ü" * length), label="routed", target=("routed", "b"))
        request = encode_message(descriptor, {"mutations": [edge]})
        shard = client.write(mutations=[edge])["results"][0]["shard"]
        assert client._client._dispatcher.router.get_shard(request) == shard
        shards.add(shard)
    assert len(shards) == SHARD_COUNT


def test_concurrent_requests_share_messages_and_get_their_own_answers(cluster, monkeypatch):
    messages = []
    take_request = BatchStream._take_request

    def record_request(stream):
        messages.append(take_request(stream))
        return messages[-1]

    async def write_and_read(client, index):
        vertex = ("concurrent", str(index))
        await client.write(mutations=[put_vertex(vertex=vertex, properties={"index": index})])
        return (await client.get(vertex=vertex))["properties"]["index"]

    async def run_requests():
        async with AsyncClient(cluster.get_addresses(), timeout_ms=TIMEOUT_MS) as client:
            return await asyncio.gather(*(write_and_read(client, index) for index in range(300)))

    monkeypatch.setattr(BatchStream, "_take_request", record_request)
    assert asyncio.run(run_requests()) == list(range(300))
    assert max(len(message.calls) for message in messages if message) >= 100


def test_unanswered_read_is_repeated_on_another_node(client, monkeypatch):
    addresses = []
    submit_attempt = BatchStream.submit_attempt

    def drop_first_attempt(stream, attempt):
        addresses.append(stream.address)
        if len(addresses) > 1:
            submit_attempt(stream, attempt)

    client.write(mutations=[put_vertex(vertex=("hedged", "a"))])
    monkeypatch.setattr(BatchStream, "submit_attempt", drop_first_attempt)
    assert client.get(vertex=("hedged", "a"))["found"]
    assert len(set(addresses)) == 2


def test_closed_client_refuses_requests(client):
    client.close()
    with pytest.raises(RaftGraphError, match="the client is closed"):
        client.get_status()


def test_unreachable_address_is_named():
    with socket.socket() as reserved_socket:
        reserved_socket.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reserved_socket.getsockname()[1]}"
        with pytest.raises(RaftGraphError, match=f"no answer from {address}"), Client(address):
            pass
