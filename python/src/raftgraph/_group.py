"""Membership of a consumer group."""

import asyncio
import contextlib
import os
import secrets
import time
from dataclasses import dataclass
from typing import Any

from raftgraph._decoding import decode_message
from raftgraph._delivery import Delivery, StreamBatch
from raftgraph._errors import TRANSIENT_CODES, RaftGraphError
from raftgraph._subscription import LOGGER, ConsumerContext, Subscription, sleep_backoff

_ACKNOWLEDGE_INTERVAL_S = 0.5
_FINAL_ACKNOWLEDGE_ATTEMPT_COUNT = 3
# The interval of the joins of a member that is to end.
_SHORT_INTERVAL_MS = 100


@dataclass
class _OwnedShard:
    subscription: Subscription
    acknowledged_count: int = 0
    release: asyncio.Task[None] | None = None


class GroupMember:
    """Follows the shards that the group assigns. While the coordinator is unreachable, the member
    keeps its shards; a shard fences it if that is wrong.
    """

    def __init__(self, context: ConsumerContext, start: dict[str, Any]):
        self.joined = asyncio.Event()
        self._context = context
        self._start = start
        self._member_id = f"pid{os.getpid()}-{secrets.token_hex(6)}"
        self._shards: dict[int, _OwnedShard] = {}
        self._applied_generation = 0
        self._join_lock = asyncio.Lock()
        context.tasks.start_task(self._renew_membership())

    async def leave_group(self) -> None:
        """Stops the consumer's tasks, saves the handled tokens, and releases the shards."""
        # A join that arrived after the leave would hold shards until its session timed out.
        async with self._join_lock:
            await self._context.tasks.cancel_tasks()
        await asyncio.gather(*map(self._save_final_token, self._shards.values()))
        # If the call fails, the session's timeout has the same effect.
        with contextlib.suppress(RaftGraphError):
            await self._call_method("LeaveGroup", member_id=self._member_id)

    async def _renew_membership(self) -> None:
        is_following = self._context.template.follow
        while True:
            subscriptions = [owned.subscription for owned in self._shards.values()]
            fenced = {(item.shard, item.epoch) for item in subscriptions if item.is_fenced}
            join_time_s = time.monotonic()
            response = await self._join_group()
            deadline_s = join_time_s + response.session_timeout_ms / 1000
            self._context.queue.session_deadline_s = deadline_s
            self.joined.set()
            epochs = {assignment.shard: assignment.epoch for assignment in response.assignments}
            if not fenced.isdisjoint(epochs.items()):
                message = "a shard has a newer epoch than the group, as after a forced recovery"
                raise RaftGraphError("FENCED", f"{message}; use a new group")
            if self._apply_assignments(epochs):
                self._applied_generation = response.generation
                has_ended = all(item.subscription.ended.is_set() for item in self._shards.values())
                if has_ended and not is_following and not response.rebalancing:
                    self._context.queue.end_deliveries()
            interval_ms = response.heartbeat_interval_ms if is_following else _SHORT_INTERVAL_MS
            await asyncio.sleep(interval_ms / 1000)

    async def _join_group(self) -> Any:
        selection = decode_message(self._context.template)
        fields = {
            "member_id": self._member_id,
            "applied_generation": self._applied_generation,
            "filter": {name: selection[name] for name in ("operations", "labels")},
        }
        failure_count = 0
        while True:
            try:
                async with self._join_lock:
                    fields["handler_time_ms"] = self._context.queue.get_handler_time_ms()
                    return await self._call_method("JoinGroup", **fields, **self._start)
            except RaftGraphError as error:
                if error.code not in TRANSIENT_CODES:
                    raise
            failure_count += 1
            await sleep_backoff(failure_count)

    def _apply_assignments(self, epochs: dict[int, int]) -> bool:
        """Returns whether the member now holds exactly the shards of `epochs`."""
        tasks = self._context.tasks
        for shard, owned in list(self._shards.items()):
            if owned.release is None and epochs.get(shard) != owned.subscription.epoch:
                # The renewed session_deadline_s would admit a SNAPSHOT_BEGIN until the task runs.
                owned.subscription.stop()
                owned.release = tasks.start_task(self._release_shard(owned))
            elif owned.release and owned.release.done():
                del self._shards[shard]
        for shard in epochs.keys() - self._shards.keys():
            self._shards[shard] = _OwnedShard(Subscription(self._context, shard, {}, epochs[shard]))
            tasks.start_task(self._save_tokens(self._shards[shard]))
        return not any(owned.release for owned in self._shards.values())

    async def _release_shard(self, owned: _OwnedShard) -> None:
        """Ends after the application has handled a REVOKED batch, and so all earlier ones."""
        subscription, queue = owned.subscription, self._context.queue
        subscription.stop()
        token = subscription.handled_token
        if queue.current and queue.current.shard == subscription.shard:
            token = StreamBatch.FromString(queue.current.encoded_batch).token
        handled = asyncio.Event()
        batch = StreamBatch(token=token).SerializeToString()
        queue.add_delivery(Delivery(subscription.shard, batch, handled.set, is_revocation=True))
        await handled.wait()
        await self._save_final_token(owned)

    async def _save_tokens(self, owned: _OwnedShard) -> None:
        while owned.release is None:
            try:
                await self._acknowledge_token(owned)
            except RaftGraphError as error:
                if error.code not in TRANSIENT_CODES:
                    raise
            await asyncio.sleep(_ACKNOWLEDGE_INTERVAL_S)

    async def _save_final_token(self, owned: _OwnedShard) -> None:
        for remaining_count in reversed(range(_FINAL_ACKNOWLEDGE_ATTEMPT_COUNT)):
            try:
                return await self._acknowledge_token(owned)
            except RaftGraphError as error:
                if remaining_count == 0:
                    message = "The last token of shard %d was not saved, so changes will repeat: %s"
                    LOGGER.warning(message, owned.subscription.shard, error)

    async def _acknowledge_token(self, owned: _OwnedShard) -> None:
        subscription = owned.subscription
        advance_count = subscription.advance_count
        if subscription.is_fenced or advance_count == owned.acknowledged_count:
            return
        try:
            await self._call_method(
                "Acknowledge",
                shard=subscription.shard,
                epoch=subscription.epoch,
                token=subscription.handled_token,
            )
            owned.acknowledged_count = advance_count
        except RaftGraphError as error:
            if error.code != "FENCED":
                raise
            subscription.is_fenced = True

    async def _call_method(self, name: str, **fields: Any) -> Any:
        group = self._context.template.group
        return await self._context.group_calls.call_method(name, group=group, **fields)
