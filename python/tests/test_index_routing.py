"""Which nodes get the reads that the traversal index covers."""

import asyncio
import signal
import time
from contextlib import asynccontextmanager

import grpc
from local_cluster import TIMEOUT_MS, run_cluster, wait_until

from raftgraph import AsyncClient, Client, _schema, put_edge

BatchRequest = _schema.get_message_class("BatchRequest")
BatchResponse = _schema.get_message_class("BatchResponse")
RoutingResponse = _schema.get_message_class("RoutingResponse")


def create_check(*labels):
    return [
        {"traverse": {"start": [("account", "a")], "steps": [{"labels": [label]}]}}
        for label in labels
    ]


CHECK = create_check("paid", "transfer", "transfer")


class FakeNode:
    """Answers a traversal with its own id in `edges_examined`."""

    def __init__(self, node_id, table):
        self.node_id = node_id
        self.table = table
        self.calls = []
        self.errors = []
        self.is_silent = False
        self.server = grpc.aio.server()
        routing = grpc.unary_unary_rpc_method_handler(self.get_routing)
        batch = grpc.stream_stream_rpc_method_handler(self.serve_batch, BatchRequest.FromString)
        self.server.add_generic_rpc_handlers(
            [
                grpc.method_handlers_generic_handler(f"raftgraph.v1.{service}", handlers)
                for service, handlers in [
                    ("ClusterService", {"GetRouting": routing}),
                    ("GraphService", {"Batch": batch}),
                ]
            ]
        )
        self.address = f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"

    async def get_routing(self, request, context):
        return self.table.SerializeToString()

    async def serve_batch(self, batches, context):
        yield self.create_response([])
        async for batch in batches:
            self.calls += batch.calls
            if not self.is_silent:
                yield self.create_response(batch.calls)

    def create_response(self, calls):
        response = BatchResponse(
            index_declared=True, index_ready=self.node_id in self.table.ready_index_nodes
        )
        answer = {"traverse": {"edges_examined": self.node_id}}
        for call in calls:
            if call.HasField("multi_read"):
                results = [{"error": error} for error in self.errors]
                results += [answer] * (len(call.multi_read.reads) - len(results))
                response.results.add(id=call.id, multi_read={"results": results})
            else:
                response.results.add(id=call.id, **answer)
        return response.SerializeToString()


@asynccontextmanager
async def run_nodes(*index_node_ids):
    """Node 1 leads the only shard."""
    table = RoutingResponse(leaders=[1], ready_index_nodes=index_node_ids)
    table.traversal_index.edges["transfer"].directions.append("out")
    table.cluster_map.shards.add(nodes=[1, 2, 3])
    nodes = {node_id: FakeNode(node_id, table) for node_id in (1, 2, 3)}
    for node in nodes.values():
        table.cluster_map.nodes.add(id=node.node_id, grpc_address=node.address)
        await node.server.start()
    try:
        async with asyncio.timeout(60), AsyncClient(nodes[1].address) as client:
            yield nodes, client
    finally:
        await asyncio.gather(*(node.server.stop(None) for node in nodes.values()))


async def send_check(client, reads=CHECK):
    """Returns the node that answered each read, or its error code."""
    results = (await client.multi_read(reads=reads))["results"]
    return [
        result["error"]["code"] if "error" in result else result["traverse"]["edges_examined"]
        for result in results
    ]


def test_covered_check_is_one_request_and_others_are_split():
    async def run():
        async with run_nodes(3) as (nodes, client):
            await send_check(client)
            first_call = nodes[3].calls[0]
            assert [read.traverse.timeout_ms > 0 for read in first_call.multi_read.reads] == [
                True
            ] * 3
            assert all(call.HasField("multi_read") for call in nodes[1].calls)

            await send_check(client, create_check("paid", "owns", "transfer"))
            labels = [call.traverse.steps[0].labels for call in nodes[3].calls[1:]]
            assert ["transfer"] in labels

    asyncio.run(run())


def test_failed_read_is_retried_alone_unless_its_error_is_final():
    async def run():
        async with run_nodes(2, 3) as (nodes, client):
            for node in nodes.values():
                node.errors = [
                    {"code": "LIMIT_EXCEEDED", "message": "scripted"},
                    {"code": "LIMIT_EXCEEDED", "message": "narrow this read, or send it alone"},
                    {"code": "OVERLOADED", "message": "scripted"},
                ]
            first, *others = await send_check(client, create_check(*["transfer"] * 4))
            assert first == "LIMIT_EXCEEDED"
            assert set(others) <= {2, 3}
            assert not nodes[1].calls

    asyncio.run(run())


def test_checks_leave_a_silent_or_dead_index_node_and_then_use_the_shards():
    async def run():
        async with run_nodes(2, 3) as (nodes, client):
            while await send_check(client) != [2, 2, 2]:
                pass
            nodes[2].is_silent = True
            end_time = time.monotonic() + 0.5
            while time.monotonic() < end_time:
                assert await send_check(client) == [3, 3, 3]
            await nodes[2].server.stop(None)
            for _ in range(50):
                assert await send_check(client, CHECK[1:]) == [3, 3]
            await nodes[3].server.stop(None)
            assert await send_check(client) == [1, 1, 1]

    asyncio.run(run())


def test_client_follows_the_readiness_of_an_index_node():
    async def run():
        async with run_nodes() as (nodes, client):
            await send_check(client)
            nodes[1].table.ready_index_nodes.append(3)
            while not any(call.HasField("multi_read") for call in nodes[3].calls):
                await send_check(client)
            nodes[1].table.ready_index_nodes.pop()
            while await send_check(client) != [1, 1, 1]:
                pass

    asyncio.run(run())


def test_checks_see_every_write_while_a_real_index_node_is_paused(tmp_path):
    index = {"vertices": {"account": []}, "edges": {"transfer": {"directions": ["out"]}}}
    with (
        run_cluster(tmp_path, "--set=node.traversal_index=true") as cluster,
        Client(cluster.get_addresses(), timeout_ms=TIMEOUT_MS) as client,
    ):
        client.apply_schema(schema={"traversal_index": index})
        keys = []

        def send_payment():
            """Returns whether the index answered its check."""
            keys.append(f"t{len(keys):04}")
            target = ("account", keys[-1])
            client.write(
                mutations=[put_edge(source=("account", "a"), label="transfer", target=target)]
            )
            results = [result["traverse"] for result in client.multi_read(reads=CHECK)["results"]]
            assert results[0]["vertices"] == []
            for result in results[1:]:
                assert sorted(vertex["key"] for vertex in result["vertices"]) == keys
            return results[1].get("answered_by_index")

        wait_until(send_payment)
        with cluster.interrupt_nodes(signal.SIGSTOP, 2):
            for _ in range(20):
                wait_until(send_payment)
