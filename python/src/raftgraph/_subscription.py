"""One shard of a consumer."""

import asyncio
import contextlib
import logging
import math
import random
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime
from functools import partial
from typing import Any, Literal, TypedDict

from raftgraph import _schema
from raftgraph._decoding import decode_error
from raftgraph._delivery import Delivery, DeliveryQueue, StreamBatch
from raftgraph._encoding import encode_message
from raftgraph._errors import TRANSIENT_CODES, RaftGraphError
from raftgraph._group_calls import GroupCalls
from raftgraph._node_calls import NodeCalls, SilenceError
from raftgraph._routing import Router
from raftgraph._tasks import TaskSet

LOGGER = logging.getLogger("raftgraph")
SubscribeRequest = _schema.get_message_class("SubscribeRequest")

# How far a node may send ahead of the application.
_WINDOW_BYTES = 512 << 10
# After a batch, heartbeats are skipped for this multiple of its latency in the client. Otherwise
# those of idle shards could take nearly all the time of a slow application.
_HEARTBEAT_PAUSE_FACTOR = 4
_MAX_HEARTBEAT_PAUSE_S = 10
_WARNING_FAILURE_COUNT = 10
_MAX_CLAIM_AGE_S = 1.0
_MIN_MOVE_INTERVAL_S = 1.0
_MAX_MOVE_INTERVAL_S = 32.0
_RELEASE_ATTEMPT_COUNT = 3


class ConsumerOptions(TypedDict, total=False):
    start: Literal["EARLIEST", "LATEST", "SNAPSHOT"] | datetime
    """Where a shard without a token, or a new group, starts."""
    tokens: Mapping[int, str]
    """Resumes each of these shards after its token."""
    shards: Iterable[int]
    """Default: all."""
    group: str
    """Shares the shards with the other members of this group, whose tokens the cluster stores."""
    operations: Sequence[str]
    labels: Sequence[str]
    update_filter: bool
    """Accepts `tokens` of other `operations` or `labels`, and filters only later changes anew."""
    follow: bool
    """If false, the consumer ends after the changes that are already saved."""
    row_tokens: bool
    """Gives each snapshot row its own token."""
    restart_expired: bool
    """After TOKEN_EXPIRED, reads a snapshot. Discard the shard's state at SNAPSHOT_BEGIN."""


@dataclass(frozen=True)
class ConsumerContext:
    """What the parts of one consumer share."""

    router: Router
    calls: NodeCalls
    group_calls: GroupCalls
    queue: DeliveryQueue
    tasks: TaskSet
    template: Any
    """The fields that all of the consumer's requests share."""
    restarts_expired: bool


class MoveLimiter:
    """Limits how often a subscription leaves a working replica for a better one. The interval
    doubles while moves recur, as they do when every replica is overloaded.
    """

    def __init__(self) -> None:
        self._interval_s = 0.0
        self._move_time = -math.inf
        self._isolated_move_time = -math.inf

    def try_move(self, now: float, is_node_isolated: bool) -> bool:
        """An isolated node delivers nothing, so moves from such nodes have a constant interval."""
        if is_node_isolated:
            if now - self._isolated_move_time < _MIN_MOVE_INTERVAL_S:
                return False
            self._isolated_move_time = now
            return True
        elapsed_s = now - self._move_time
        if elapsed_s < self._interval_s:
            return False
        recurs = elapsed_s < 4 * self._interval_s
        interval_s = 2 * self._interval_s if recurs else _MIN_MOVE_INTERVAL_S
        self._interval_s = min(interval_s, _MAX_MOVE_INTERVAL_S)
        self._move_time = now
        return True


class Subscription:
    """Follows a shard on one replica, and resumes on the next after a failure."""

    def __init__(
        self, context: ConsumerContext, shard: int, start: dict[str, Any], epoch: int = 0
    ) -> None:
        self.shard = shard
        self.epoch = epoch
        self.handled_token = ""
        # Excludes the heartbeats of an idle shard, whose tokens need no acknowledgement.
        self.advance_count = 0
        self.is_fenced = False
        self.positioned = asyncio.Event()
        self.ended = asyncio.Event()
        self._context = context
        self._position = start
        self._request_time_s = time.monotonic()
        self._sequence: int | None = None
        self._handled_sequence = -1
        self._is_in_snapshot = False
        self._failure_count = 0
        self._moves = MoveLimiter()
        self._unhandled_bytes = 0
        self._heartbeat_pause_end_s = time.monotonic()
        self._last_heartbeat: Delivery | None = None
        self._credit_bytes = 0
        self._send_command: Callable[..., None] | None = None
        self._has_received_snapshot = False
        # The last handled token, while it holds a snapshot.
        self._snapshot_token = ""
        self._release: asyncio.Task[None] | None = None
        self._task = context.tasks.start_task(self._follow_shard())

    def stop(self) -> None:
        """Discards the batches that the application has not received."""
        self._task.cancel()
        self._context.queue.discard_shard(self.shard)

    async def wait_for_release(self) -> None:
        if self._release:
            await asyncio.wait([self._release])

    async def _release_snapshot(self, token: str) -> None:
        """If all attempts fail, the snapshot lasts for stream.snapshot.time.max."""
        for _ in range(_RELEASE_ATTEMPT_COUNT):
            with contextlib.suppress(RaftGraphError):
                await self._context.group_calls.call_method("ReleaseSnapshot", token=token)
                return

    async def _follow_shard(self) -> None:
        node = self._context.calls.list_replicas(self.shard, 0)[0]
        while node:
            try:
                node = await self._read_replica(node)
            except RaftGraphError as error:
                if error.code == "FENCED":
                    self.is_fenced = True
                    self._context.queue.discard_shard(self.shard)
                    return
                await self._prepare_retry(error)
                node = self._context.calls.list_replicas(self.shard, node)[0]

    async def _read_replica(self, node: int) -> int:
        """Returns the node on which to continue, or 0 at the end of the stream."""
        fields = {"shard": self.shard, "epoch": self.epoch, **self._position}
        fields["explicit_release"] = True
        self._request_time_s = time.monotonic()
        request = encode_message(SubscribeRequest.DESCRIPTOR, fields)
        request.MergeFrom(self._context.template)
        call = self._context.calls.get_call(node)
        self._credit_bytes = max(1, _WINDOW_BYTES - self._unhandled_bytes)
        with call.open_subscription(request, self._credit_bytes) as (subscription_id, batches):
            self._send_command = partial(call.send_command, subscription_id)
            while True:
                item = await batches.get()
                if isinstance(item, RaftGraphError):
                    raise item
                batch, encoded_batch = item
                if batch.type == StreamBatch.ERROR:
                    raise decode_error(batch.error)
                self._accept_batch(batch, encoded_batch)
                if batch.type == StreamBatch.END:
                    return 0
                if batch.preferred_nodes and (target := self._select_move(node, batch)):
                    return target

    def _select_move(self, node: int, batch: Any) -> int:
        """Returns one of the nodes that `batch` prefers to `node`, or 0 to stay."""
        calls = self._context.calls
        for target in calls.list_replicas(self.shard, node):
            if target in batch.preferred_nodes and not calls.is_avoided(target):
                return target if self._moves.try_move(time.monotonic(), batch.isolated) else 0
        return 0

    def _accept_batch(self, batch: Any, encoded_batch: bytes) -> None:
        self._verify_sequences(batch)
        previous_position, self._position = self._position, {"token": batch.token}
        self._failure_count = 0
        self._credit_bytes -= len(encoded_batch)
        follows_snapshot = self._has_received_snapshot
        self._has_received_snapshot = batch.holds_snapshot
        if (
            batch.type == StreamBatch.HEARTBEAT
            and not (batch.holds_snapshot or follows_snapshot)
            and time.monotonic() < self._heartbeat_pause_end_s
        ):
            self._return_credit()
            return
        self._unhandled_bytes += len(encoded_batch)
        on_handled = partial(
            self._finish_batch,
            batch.type,
            batch.token,
            batch.last_sequence,
            len(encoded_batch),
            batch.holds_snapshot,
            time.monotonic(),
        )
        check = None
        if self.epoch and batch.type == StreamBatch.SNAPSHOT_BEGIN:
            check = partial(self._resubscribe_if_stale, previous_position, self._request_time_s)
        delivery = Delivery(self.shard, encoded_batch, on_handled, discard_if_stale=check)
        self._queue_delivery(delivery, batch.type == StreamBatch.HEARTBEAT)
        self.positioned.set()

    def _resubscribe_if_stale(self, position: dict[str, Any], request_time_s: float) -> bool:
        """A member that may have lost this shard must not discard its next owner's state at
        SNAPSHOT_BEGIN. It subscribes again at `position`, which precedes that batch.
        """
        claim_deadline_s = request_time_s + _MAX_CLAIM_AGE_S
        if time.monotonic() < max(self._context.queue.session_deadline_s, claim_deadline_s):
            return False
        self.stop()
        self._position, self._sequence, self._last_heartbeat = position, None, None
        self._unhandled_bytes = 0
        self._task = self._context.tasks.start_task(self._follow_shard())
        return True

    def _queue_delivery(self, delivery: Delivery, is_heartbeat: bool) -> None:
        """A heartbeat replaces the preceding one, or a slow application would fall behind."""
        queue, previous = self._context.queue, self._last_heartbeat
        self._last_heartbeat = delivery if is_heartbeat else None
        if is_heartbeat and previous and queue.replace_delivery(previous, delivery):
            self._unhandled_bytes -= len(previous.encoded_batch)
        else:
            queue.add_delivery(delivery)

    def _verify_sequences(self, batch: Any) -> None:
        if self._sequence is not None:
            template = self._context.template
            skipped_count = batch.last_sequence - self._sequence - len(batch.changes)
            is_filtered = template.labels or template.operations
            repeats = batch.changes and batch.changes[0].sequence <= self._sequence
            if repeats or skipped_count < 0 or (skipped_count > 0 and not is_filtered):
                raise RuntimeError(
                    f"shard {self.shard} sent {len(batch.changes)} changes for the sequences "
                    f"{self._sequence + 1} to {batch.last_sequence}"
                )
        self._sequence = batch.last_sequence

    def _finish_batch(
        self,
        batch_type: int,
        token: str,
        sequence: int,
        byte_count: int,
        holds_snapshot: bool,
        receipt_time_s: float,
    ) -> None:
        pause_s = _HEARTBEAT_PAUSE_FACTOR * (time.monotonic() - receipt_time_s)
        self._heartbeat_pause_end_s = time.monotonic() + min(pause_s, _MAX_HEARTBEAT_PAUSE_S)
        previous_token, self._snapshot_token = self._snapshot_token, token if holds_snapshot else ""
        if previous_token and not holds_snapshot and not self.epoch:
            self._release = self._context.tasks.start_task(self._release_snapshot(previous_token))
        self._is_in_snapshot |= batch_type in (
            StreamBatch.SNAPSHOT_BEGIN,
            StreamBatch.SNAPSHOT_ROWS,
        )
        self._is_in_snapshot &= batch_type != StreamBatch.SNAPSHOT_END
        is_idle = (
            batch_type in (StreamBatch.HEARTBEAT, StreamBatch.END) and not self._is_in_snapshot
        )
        # A resumed snapshot can start with heartbeats, which advance only its cursor. The
        # first token after a snapshot's catch-up releases it.
        if not is_idle or holds_snapshot or previous_token or sequence != self._handled_sequence:
            self.advance_count += 1
        self._handled_sequence = sequence
        self.handled_token = token
        self._unhandled_bytes -= byte_count
        if batch_type == StreamBatch.END:
            self.ended.set()
        else:
            self._return_credit()

    def _return_credit(self) -> None:
        free_bytes = _WINDOW_BYTES - self._unhandled_bytes - self._credit_bytes
        if free_bytes >= _WINDOW_BYTES // 2 and self._send_command:
            self._credit_bytes += free_bytes
            self._send_command(credit_bytes=free_bytes)

    async def _prepare_retry(self, error: RaftGraphError) -> None:
        """Raises `error` if it is final."""
        if error.code == "TOKEN_EXPIRED" and self._context.restarts_expired:
            self._position = {"from": "SNAPSHOT"}
            self._sequence = None
            return
        if error.code not in TRANSIENT_CODES:
            raise error
        self._failure_count += 1
        if self._failure_count > 1:
            self._context.router.request_refresh()
        if self._failure_count % _WARNING_FAILURE_COUNT == 0:
            LOGGER.warning("The stream of shard %d keeps failing; retrying: %s", self.shard, error)
        if not isinstance(error, SilenceError):
            await sleep_backoff(self._failure_count)


async def sleep_backoff(failure_count: int) -> None:
    await asyncio.sleep(random.uniform(0.1, min(1.0, 0.3 * failure_count)))
