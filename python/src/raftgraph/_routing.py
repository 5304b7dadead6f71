"""The routing table and the last reported cluster time."""

import asyncio
import math
import random
import re
import time
from collections.abc import Sequence
from typing import Any

import xxhash

from raftgraph import _schema
from raftgraph._channels import Channels, TransportError
from raftgraph._errors import RaftGraphError
from raftgraph._index import IndexRouter
from raftgraph._tasks import TaskSet

GET_ROUTING = "ClusterService/GetRouting"
RoutingRequest = _schema.get_message_class("RoutingRequest")

_HEDGE_DELAY_S = 0.1
# The time for which a search waits for further nodes after an isolated one has answered.
_ISOLATED_FALLBACK_DELAY_S = 1.0
_MIN_REFRESH_INTERVAL_S = 0.05
_PERIODIC_REFRESH_INTERVAL_S = 3.0
_POLL_INTERVAL_S = 1.0
# A table of this age is replaced even by a lower version, because versions restart with a cluster.
_VERSION_VALIDITY_S = 2.0


class Router:
    def __init__(self, addresses: str | Sequence[str], channels: Channels, timeout_s: float):
        if isinstance(addresses, str):
            addresses = addresses.split(",")
        if not addresses or not all(re.fullmatch(r"[^\s/]+:\d{1,5}", item) for item in addresses):
            raise ValueError(f"addresses must be one or more HOST:PORT, but is {addresses!r}")
        self.table: Any = None
        self.addresses_by_node: dict[int, str] = {}
        self.index = IndexRouter()
        # Why the last search failed, unless a node has sent its table since.
        self.search_error: RaftGraphError | None = None
        self.seed_addresses = list(addresses)
        self._channels = channels
        self._timeout_s = timeout_s
        self._update_time = 0.0
        self._next_poll_time = 0.0
        # The last reported cluster_time_ms minus the monotonic time of its receipt.
        self._cluster_time_offset_ms: float | None = None
        # A failed refresh needs no handling: the failure of the next attempt starts another.
        self._tasks = TaskSet(on_failure=lambda _: None)
        self._refresh: asyncio.Task[Any] | None = None

    async def ensure_table(self, timeout_s: float | None) -> None:
        """Fetches the first table. Concurrent callers share one search."""
        if self.table is None:
            if self._refresh is None or self._refresh.done():
                self._refresh = self._tasks.start_task(self._search(None, avoids_isolated=False))
            search = self._refresh
            await asyncio.wait([search], timeout=timeout_s)
            if not search.done():
                raise RaftGraphError("UNAVAILABLE", "no node answered within timeout_ms")
            if search.cancelled():
                raise RaftGraphError("UNAVAILABLE", "the client is closed")
            search.result()

    def request_refresh(self, first_address: str | None = None) -> None:
        if self._refresh is None or self._refresh.done():
            self._refresh = self._tasks.start_task(self._refresh_table(first_address))

    def poll_table(self) -> None:
        """Refreshes the table once a second, because index nodes change without a new version."""
        if (now := time.monotonic()) >= self._next_poll_time:
            self._next_poll_time = now + _POLL_INTERVAL_S
            self.request_refresh()

    async def refresh_periodically(self) -> None:
        """Streams carry no routing version, and every known node may be replaced in time."""
        while True:
            await asyncio.sleep(_PERIODIC_REFRESH_INTERVAL_S)
            self.request_refresh()

    async def find_responsive_address(self, first_address: str | None = None) -> str:
        """Returns a node that has just answered, preferring one that is not isolated."""
        return await self._search(first_address, avoids_isolated=True)

    async def _search(self, first_address: str | None, *, avoids_isolated: bool) -> str:
        """Asks one node after another for the table, without waiting long for a silent one."""
        addresses = list({*self.seed_addresses, *self.addresses_by_node.values()})
        addresses.sort(key=lambda address: (address == first_address, random.random()))
        attempts: set[asyncio.Task[tuple[str, bool]]] = set()
        errors = []
        isolated_addresses = []
        fallback_time = math.inf
        while (addresses or attempts) and time.monotonic() < fallback_time:
            if addresses:
                attempts.add(self._tasks.start_task(self._fetch_table(addresses.pop())))
            finished, attempts = await asyncio.wait(
                attempts, timeout=_HEDGE_DELAY_S, return_when=asyncio.FIRST_COMPLETED
            )
            for attempt in finished:
                if attempt.cancelled():
                    raise RaftGraphError("UNAVAILABLE", "the client is closed")
                try:
                    address, is_isolated = attempt.result()
                except RaftGraphError as error:
                    errors.append(error)
                    continue
                if not (avoids_isolated and is_isolated):
                    return address
                isolated_addresses.append(address)
                fallback_time = time.monotonic() + _ISOLATED_FALLBACK_DELAY_S
        if isolated_addresses:
            return isolated_addresses[0]
        # A refusal, such as UNAUTHENTICATED, explains more than an unreachable node does.
        self.search_error = min(
            errors,
            key=lambda error: (error.code == "UNAVAILABLE", isinstance(error, TransportError)),
        )
        raise self.search_error

    def get_cluster_time_ms(self) -> int:
        """Returns the last reported time plus the time since, or 0 if there is none."""
        offset_ms = self._cluster_time_offset_ms
        return 0 if offset_ms is None else int(time.monotonic() * 1000 + offset_ms)

    def record_cluster_time(self, cluster_time_ms: int) -> None:
        if cluster_time_ms:
            self._cluster_time_offset_ms = cluster_time_ms - time.monotonic() * 1000

    def get_shard_count(self) -> int:
        return len(self.table.leaders)

    def get_shard(self, request: Any) -> int:
        """Returns the shard of the first vertex in `request`, or a random one if it has none."""
        vertex = _find_first_vertex(request)
        if vertex is None:
            return random.randrange(self.get_shard_count())
        vertex_hash = xxhash.xxh3_64_intdigest(vertex.SerializeToString())
        return (vertex_hash >> 32) * self.get_shard_count() >> 32

    def get_leader(self, shard: int) -> int:
        """Returns 0 if no leader is known."""
        return int(self.table.leaders[shard])

    def get_replicas(self, shard: int) -> list[int]:
        return list(self.table.cluster_map.shards[shard].nodes)

    async def close(self) -> None:
        await self._tasks.cancel_tasks()

    async def _refresh_table(self, first_address: str | None) -> None:
        await self._search(first_address, avoids_isolated=False)
        await asyncio.sleep(_MIN_REFRESH_INTERVAL_S)

    async def _fetch_table(self, address: str) -> tuple[str, bool]:
        """Returns `address`, and whether its node is isolated."""
        table = await self._channels.call_unary(
            address, GET_ROUTING, RoutingRequest(), self._timeout_s
        )
        # The calls of the first search carry no cluster id, and several of them may be answered.
        self._channels.bind_to_cluster(table.cluster_map.cluster_id)
        has_new_plan = self._channels.follow_plan(table.cluster_map)
        if (
            self.table is not None
            and not has_new_plan
            and table.cluster_map.version < self.table.cluster_map.version
            and address not in self.addresses_by_node.values()
        ):
            # A seed may have missed its own removal.
            raise RaftGraphError("UNAVAILABLE", f"{address} has an outdated cluster map")
        self.search_error = None
        if (
            self.table is None
            or has_new_plan
            or table.routing_version >= self.table.routing_version
            or time.monotonic() - self._update_time > _VERSION_VALIDITY_S
        ):
            self.table = table
            self._update_time = time.monotonic()
            self.addresses_by_node = {
                node.id: node.grpc_address for node in table.cluster_map.nodes
            }
            self.index.record_table(table)
        self.record_cluster_time(table.cluster_time_ms)
        return address, table.isolated


def _find_first_vertex(message: Any) -> Any:
    for field, value in message.ListFields():
        if field.message_type and not _schema.is_map(field):
            element = value[0] if _schema.is_repeated(field) else value
            if field.message_type.name == "VertexId":
                return element
            if (vertex := _find_first_vertex(element)) is not None:
                return vertex
    return None
