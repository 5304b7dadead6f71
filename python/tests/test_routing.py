"""Which routing tables the client accepts."""

import asyncio
import copy

import pytest

from raftgraph import AsyncClient, RaftGraphError, _schema
from raftgraph._channels import Channels
from raftgraph._routing import Router


class FakeChannels:
    def __init__(self, map_versions):
        self.map_versions = iter(map_versions)

    def bind_to_cluster(self, cluster_id):
        pass

    def follow_plan(self, cluster_map):
        return False

    async def call_unary(self, *_):
        table = _schema.get_message_class("RoutingResponse")()
        table.cluster_map.version = next(self.map_versions)
        table.cluster_map.nodes.add(id=1, grpc_address="member:1")
        return table


def test_older_map_of_a_seed_that_has_left_the_cluster_is_ignored():
    async def fetch_twice():
        router = Router("seed:1", FakeChannels([2, 1, 2]), timeout_s=60)
        addresses = [await router.find_responsive_address("seed:1") for _ in range(2)]
        return addresses, router.table.cluster_map.version

    assert asyncio.run(fetch_twice()) == (["seed:1", "member:1"], 2)


class PartitionedChannels(FakeChannels):
    """The node at `silent:1` never answers, and only the one at `connected:1` is not isolated."""

    async def call_unary(self, address, *_):
        if address == "silent:1":
            await asyncio.Event().wait()
        return _schema.get_message_class("RoutingResponse")(isolated=address != "connected:1")


@pytest.mark.parametrize(
    ("other_address", "expected_address"),
    [("connected:1", "connected:1"), ("isolated:2", "isolated:1"), ("silent:1", "isolated:1")],
)
def test_isolated_node_is_used_only_if_no_other_answers(other_address, expected_address):
    async def find_address():
        router = Router(["isolated:1", other_address], PartitionedChannels([]), timeout_s=60)
        address = await router.find_responsive_address("isolated:1")
        await router.close()
        return address

    assert asyncio.run(find_address()) == expected_address


def create_map(*plan_ids):
    cluster_map = _schema.get_message_class("ClusterMap")()
    cluster_map.nodes.add(id=1, grpc_address="127.0.0.1:1")
    cluster_map.nodes.add(id=2, grpc_address="member:1")
    for plan_id in plan_ids:
        cluster_map.recovery_plans.add(id=plan_id, members=[2])
    return cluster_map


def test_client_follows_only_successors_of_its_recovery_plan():
    channels = Channels({})

    assert [channels.follow_plan(create_map(*ids)) for ids in [(), (7,), (7,), (7, 9)]] == [
        False,
        True,
        False,
        True,
    ]
    for plan_ids in [(), (7,), (7, 8)]:
        with pytest.raises(RaftGraphError, match="fenced"):
            channels.follow_plan(create_map(*plan_ids))


def test_recovery_plan_ends_open_streams_and_new_calls_to_a_fenced_node(cluster):
    async def follow_plan():
        async with AsyncClient(cluster.get_addresses()) as client:
            request = {"vertex": {"label": "account", "key": "fenced"}}
            await client.get(**request)
            dispatcher = client._dispatcher
            streams = list(dispatcher._streams.values())
            assert streams
            cluster_map = copy.deepcopy(dispatcher.router.table.cluster_map)
            cluster_map.recovery_plans.add(id=7, members=[99])
            dispatcher.channels.follow_plan(cluster_map)
            await asyncio.gather(*(stream._failure for stream in streams))
            with pytest.raises(RaftGraphError, match="UNAVAILABLE"):
                await client.get(**request, timeout_ms=500)

    asyncio.run(asyncio.wait_for(follow_plan(), 30))
