"""Which routing tables the client accepts."""

import asyncio

import pytest

from raftgraph import _schema
from raftgraph._routing import Router


class FakeChannels:
    def __init__(self, map_versions):
        self.map_versions = iter(map_versions)

    def bind_to_cluster(self, cluster_id):
        pass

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
