"""A consumer's `SubscribeMany` calls, and its choice of replicas."""

import asyncio
import itertools
import math
import random
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from raftgraph import _schema
from raftgraph._channels import Channels, TransportError
from raftgraph._delivery import StreamBatch
from raftgraph._errors import RaftGraphError
from raftgraph._routing import Router
from raftgraph._stream import NodeStream
from raftgraph._tasks import TaskSet

_SubscribeManyRequest = _schema.get_message_class("SubscribeManyRequest")

_MAX_COMMAND_COUNT = 1024
_FIRST_RESPONSE_TIMEOUT_MS = 1000
_MIN_GRACE_PERIOD_MS = 150
_MAX_DOUBLING_COUNT = 8
_AVOIDANCE_PERIOD_S = 5.0
# Covers the attempts on the other replicas between two attempts on one node.
_REMEMBERED_GRACE_PERIODS = 16


class SilenceError(TransportError):
    """A response is overdue."""


class _SilenceHistory:
    """Repeated timeouts on a node lengthen the next, because a large response on a slow network
    also looks like silence.
    """

    def __init__(self) -> None:
        self._timeout_count = 0
        self._last_timeout_time = -math.inf

    def record_timeout(self) -> None:
        self._timeout_count = min(self._timeout_count + 1, _MAX_DOUBLING_COUNT)
        self._last_timeout_time = time.monotonic()

    def is_avoided(self) -> bool:
        return time.monotonic() - self._last_timeout_time < _AVOIDANCE_PERIOD_S

    def get_grace_period_ms(self) -> int:
        grace_period_s = (_MIN_GRACE_PERIOD_MS << self._timeout_count) / 1000
        expiry_s = _AVOIDANCE_PERIOD_S + _REMEMBERED_GRACE_PERIODS * grace_period_s
        if time.monotonic() - self._last_timeout_time > expiry_s:
            self._timeout_count = 0
        return _MIN_GRACE_PERIOD_MS << self._timeout_count


class NodeCall(NodeStream):
    """Carries a consumer's subscriptions on one node, and ends with the last of them."""

    # A node charges the received size of a batch, and encoding it again drops default values.
    _response_class = _schema.create_shallow_class("SubscribeManyResponse")

    def __init__(self, channels: Channels, address: str, history: _SilenceHistory) -> None:
        super().__init__(channels, address)
        self._history = history
        self._subscription_ids = itertools.count()
        self._queues: dict[int, asyncio.Queue[Any]] = {}
        self._commands: list[dict[str, Any]] = []
        self._next_response_ms = _FIRST_RESPONSE_TIMEOUT_MS

    @contextmanager
    def open_subscription(
        self, request: Any, credit_bytes: int
    ) -> Iterator[tuple[int, asyncio.Queue[Any]]]:
        """Yields the subscription's id, and a queue of the call's error and of its batches, each
        paired with its encoding.
        """
        subscription_id = next(self._subscription_ids)
        self._queues[subscription_id] = asyncio.Queue()
        self.send_command(subscription_id, open=request, credit_bytes=credit_bytes)
        try:
            yield subscription_id, self._queues[subscription_id]
        finally:
            del self._queues[subscription_id]
            self.send_command(subscription_id, cancel=True)
            if not self._queues:
                self.is_closed = True
                self._record_failure(TransportError("UNAVAILABLE", "the consumer left this node"))

    def send_command(self, subscription_id: int, **fields: Any) -> None:
        self._commands.append({"subscription_id": subscription_id, **fields})
        self._has_output.set()

    def _take_request(self) -> Any:
        commands = self._commands[:_MAX_COMMAND_COUNT]
        del self._commands[:_MAX_COMMAND_COUNT]
        return _SubscribeManyRequest(commands=commands) if commands else None

    def _handle_response(self, response: Any) -> None:
        self._next_response_ms = response.next_response_ms
        for encoded_batch in response.batches:
            batch = StreamBatch.FromString(encoded_batch)
            if queue := self._queues.get(batch.subscription_id):
                queue.put_nowait((batch, encoded_batch))

    def _handle_tick(self) -> None:
        if self._silence_ms > self._next_response_ms + self._history.get_grace_period_ms():
            self._history.record_timeout()
            raise SilenceError("UNAVAILABLE", f"a response of {self.address} is overdue")

    def _handle_close(self, error: RaftGraphError) -> None:
        for queue in self._queues.values():
            queue.put_nowait(error)


class NodeCalls:
    """Each consumer ranks the racks at random, which spreads consumers over the cluster. It uses
    one ranking for all its shards, so that it needs few connections.
    """

    def __init__(self, channels: Channels, router: Router, tasks: TaskSet) -> None:
        self._channels = channels
        self._router = router
        self._tasks = tasks
        self._calls: dict[int, NodeCall] = {}
        self._histories: dict[int, _SilenceHistory] = defaultdict(_SilenceHistory)
        self._ranks: dict[str | int, float] = defaultdict(random.random)

    def list_replicas(self, shard: int, previous_node: int) -> list[int]:
        """Returns the ranking, rotated so that `previous_node` is last. Nodes that have just timed
        out follow the others.
        """
        racks = {node.id: node.rack for node in self._router.table.cluster_map.nodes}
        nodes = self._router.get_replicas(shard)
        nodes.sort(key=lambda node: (self._ranks[racks[node]], self._ranks[node]))
        first_index = nodes.index(previous_node) + 1 if previous_node in nodes else 0
        nodes = nodes[first_index:] + nodes[:first_index]
        return sorted(nodes, key=self.is_avoided)

    def is_avoided(self, node: int) -> bool:
        return self._histories[node].is_avoided()

    def get_call(self, node: int) -> NodeCall:
        call = self._calls.get(node)
        if call is None or call.is_closed:
            address = self._router.addresses_by_node[node]
            call = self._calls[node] = NodeCall(self._channels, address, self._histories[node])
            self._tasks.start_task(call.run_call("ChangeStreams/SubscribeMany"))
        return call
