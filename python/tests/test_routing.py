"""Which routing tables the client accepts."""

import asyncio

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
