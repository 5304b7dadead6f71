"""Starts and stops the parts of a consumer. Both clients run this on an event loop."""

import asyncio
import contextlib
import sys
import time
from collections.abc import Callable
from datetime import datetime
from typing import Any

from raftgraph._delivery import Delivery, DeliveryQueue
from raftgraph._dispatcher import Dispatcher, check_option_names
from raftgraph._encoding import encode_message
from raftgraph._errors import RaftGraphError
from raftgraph._group import GroupMember
from raftgraph._group_calls import GroupCalls
from raftgraph._node_calls import NodeCalls
from raftgraph._subscription import (
    ConsumerContext,
    ConsumerOptions,
    SubscribeRequest,
    Subscription,
)
from raftgraph._tasks import TaskSet

_MAX_START_DELAY_S = 60


class ConsumerSession:
    def __init__(
        self,
        dispatcher: Dispatcher,
        options: ConsumerOptions,
        on_closed: Callable[["ConsumerSession"], None],
    ) -> None:
        _check_options(options)
        self._loop = asyncio.get_running_loop()
        self._queue = DeliveryQueue()
        self._dispatcher = dispatcher
        self._options = options
        self._on_closed = on_closed
        self._start_fields = _convert_start(options.get("start"))
        self._member: GroupMember | None = None
        self._subscriptions: list[Subscription] = []
        self._closing: asyncio.Task[None] | None = None
        descriptor = SubscribeRequest.DESCRIPTOR
        fields = {key: value for key, value in options.items() if key in descriptor.fields_by_name}
        template = encode_message(descriptor, fields)
        template.follow = template.follow or not template.HasField("follow")
        tasks = TaskSet(self._queue.end_deliveries)
        self._context = ConsumerContext(
            dispatcher.router,
            NodeCalls(dispatcher.channels, dispatcher.router, tasks),
            GroupCalls(dispatcher.channels, dispatcher.router),
            self._queue,
            tasks,
            template,
            options.get("restart_expired", False),
        )

    async def start(self) -> None:
        """With LATEST, returns once the position is fixed."""
        try:
            await self._dispatcher.connect()
            self._context.tasks.start_task(self._context.router.refresh_periodically())
            if self._context.template.group:
                self._member = GroupMember(self._context, self._start_fields)
                positioned = [self._member.joined]
            else:
                self._subscriptions = self._subscribe_to_shards()
                self._context.tasks.start_task(self._end_after(self._subscriptions))
                positioned = [subscription.positioned for subscription in self._subscriptions]
            if self._options.get("start") == "LATEST":
                await self._wait_for_positions(positioned)
        except BaseException:
            await self.close()
            raise

    async def take_next(self, handled: Delivery | None) -> Delivery | None:
        """Returns None, or raises the final error, once the consumer has ended and closed."""
        delivery = await self._queue.take_next(handled)
        if delivery is None:
            await self.close()
            self._queue.raise_failure()
        return delivery

    async def read_start_tokens(self) -> dict[int, str]:
        """Returns the token of each shard's first batch, and closes the consumer."""
        tokens: dict[int, str] = {}
        delivery = None
        try:
            await self._wait_for_positions([item.positioned for item in self._subscriptions])
            while len(tokens) < len(self._subscriptions):
                delivery = await self.take_next(delivery)
                assert delivery, "every stream begins with a token"
                tokens.setdefault(delivery.shard, delivery.decode_batch().token)
        finally:
            await self.close()
        return tokens

    async def mark_handled(self, delivery: Delivery | None) -> None:
        self._queue.mark_handled(delivery)

    async def close(self) -> None:
        await asyncio.shield(self._start_closing())

    def schedule_closing(self) -> None:
        """For finalizers, which run on any thread and also after the loop has closed."""
        if self._closing is None and not sys.is_finalizing():
            with contextlib.suppress(RuntimeError):
                self._loop.call_soon_threadsafe(self._start_closing)

    def _start_closing(self) -> asyncio.Task[None]:
        self._queue.end_deliveries()
        self._closing = self._closing or asyncio.create_task(self._release_resources())
        return self._closing

    async def _release_resources(self) -> None:
        if self._member:
            await self._member.leave_group()
        for subscription in self._subscriptions:
            await subscription.wait_for_release()
        await self._context.tasks.cancel_tasks()
        self._on_closed(self)

    def _subscribe_to_shards(self) -> list[Subscription]:
        all_shards = range(self._context.router.get_shard_count())
        tokens = self._options.get("tokens", {})
        shards = set(self._options.get("shards", all_shards))
        for shard in [*shards, *tokens]:
            if shard not in all_shards:
                raise ValueError(f"shard {shard!r} must be an int from 0 to {all_shards[-1]}")
        if missing_shards := shards - tokens.keys():
            _check_fallback_start(min(missing_shards), self._options)
        starts = {shard: {"token": token} for shard, token in tokens.items()}
        return [
            Subscription(self._context, shard, starts.get(shard, self._start_fields))
            for shard in shards
        ]

    async def _end_after(self, subscriptions: list[Subscription]) -> None:
        await _wait_for_events([subscription.ended for subscription in subscriptions])
        self._queue.end_deliveries()

    async def _wait_for_positions(self, positioned: list[asyncio.Event]) -> None:
        waits = [_wait_for_events(positioned), _wait_for_events([self._queue.ended])]
        # The nodes delay a start at a future time.
        delay_s = self._start_fields.get("from_time_ms", 0) / 1000 - time.time()
        finished, _ = await asyncio.wait(
            [self._context.tasks.start_task(wait) for wait in waits],
            timeout=self._dispatcher.timeout_s + min(max(delay_s, 0), _MAX_START_DELAY_S),
            return_when=asyncio.FIRST_COMPLETED,
        )
        self._queue.raise_failure()
        if not finished:
            message = "the consumer got no start position within timeout_ms"
            raise RaftGraphError("UNAVAILABLE", f"{message}; every shard needs a reachable leader")


async def _wait_for_events(events: list[asyncio.Event]) -> None:
    for event in events:
        await event.wait()


def _check_options(options: ConsumerOptions) -> None:
    check_option_names(options, ConsumerOptions)
    if "group" in options and (not options["group"] or options.keys() & {"shards", "tokens"}):
        raise ValueError("group needs a name, and cannot be combined with shards or tokens")


def _check_fallback_start(shard: int, options: ConsumerOptions) -> None:
    """A restart must not resolve LATEST or a time again for a shard whose token was not stored."""
    start = options.get("start")
    if start is None:
        raise ValueError(f"shard {shard} has no token, so start is required")
    if options.get("tokens") and start not in ("EARLIEST", "SNAPSHOT"):
        raise ValueError(
            f"shard {shard} has no token although others have one, so start={start!r} could skip "
            "its changes; start it at EARLIEST or SNAPSHOT, or store the result of "
            "resolve_start_tokens before the first run"
        )


def _convert_start(start: str | datetime | None) -> dict[str, Any]:
    if start is None:
        return {}
    if isinstance(start, datetime) and start.utcoffset() is not None:
        return {"from_time_ms": round(start.timestamp() * 1_000_000) // 1000}
    if start in ("EARLIEST", "LATEST", "SNAPSHOT"):
        return {"from": start}
    raise ValueError(
        f"start must be EARLIEST, LATEST, SNAPSHOT or a datetime with a time zone, but is {start!r}"
    )
