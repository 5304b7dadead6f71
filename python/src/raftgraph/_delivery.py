"""The batches between a consumer's subscriptions and the application."""

import asyncio
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

from raftgraph import _schema, messages
from raftgraph._decoding import decode_message

StreamBatch = _schema.get_message_class("StreamBatch")

# The most that one shard queues ahead of the others, unless a single batch is larger.
_MAX_SHARD_QUEUE_BYTES = 64 << 10
_MAX_HANDLER_TIME_MS = 2**31 - 1


@dataclass(frozen=True, slots=True)
class Batch:
    """Consecutive events of one shard. It counts as handled when the next batch is requested."""

    shard: int
    type: Literal[
        "CHANGES", "HEARTBEAT", "SNAPSHOT_BEGIN", "SNAPSHOT_ROWS", "SNAPSHOT_END", "END", "REVOKED"
    ]
    changes: list[messages.Change]
    rows: list[messages.SnapshotRow]
    token: str
    """Resumes after this batch."""


@dataclass(frozen=True, slots=True, eq=False)
class Delivery:
    """A batch that is not yet decoded."""

    shard: int
    encoded_batch: bytes
    on_handled: Callable[[], None]
    is_revocation: bool = False
    discard_if_stale: Callable[[], bool] | None = None
    """Runs just before the delivery, and returns whether it discarded its shard's batches."""

    def decode_batch(self) -> Batch:
        fields = decode_message(StreamBatch.FromString(self.encoded_batch))
        if self.is_revocation:
            fields["type"] = "REVOKED"
        return Batch(self.shard, fields["type"], fields["changes"], fields["rows"], fields["token"])


class DeliveryQueue:
    """Delivers in order of arrival, except that a shard's backlog enters the queue only as its
    earlier batches leave. The credits of the subscriptions bound its size.
    """

    def __init__(self) -> None:
        self._deliveries: deque[Delivery] = deque()
        self._queued_bytes_by_shard: Counter[int] = Counter()
        self._backlogs_by_shard: defaultdict[int, deque[Delivery]] = defaultdict(deque)
        self._has_changed = asyncio.Event()
        self._failure: BaseException | None = None
        self._progress_time_s = time.monotonic()
        self.current: Delivery | None = None
        self.ended = asyncio.Event()
        self.session_deadline_s = time.monotonic()
        """In a group, the time before which the session cannot have timed out."""

    def get_handler_time_ms(self) -> int:
        """Returns for how long the application has neither finished nor taken a pending batch."""
        if not self._awaits_application():
            return 0
        return min(int(1000 * (time.monotonic() - self._progress_time_s)), _MAX_HANDLER_TIME_MS)

    def _awaits_application(self) -> bool:
        return bool(self.current or self._deliveries or self.ended.is_set())

    def _start_timer_if_idle(self) -> None:
        if not self._awaits_application():
            self._progress_time_s = time.monotonic()

    def add_delivery(self, delivery: Delivery) -> None:
        self._start_timer_if_idle()
        if delivery.is_revocation:
            self._deliveries.appendleft(delivery)
            self._queued_bytes_by_shard[delivery.shard] += len(delivery.encoded_batch)
        else:
            self._backlogs_by_shard[delivery.shard].append(delivery)
            self._enqueue_backlog(delivery.shard)
        self._has_changed.set()

    def _enqueue_backlog(self, shard: int) -> None:
        backlog = self._backlogs_by_shard[shard]
        while backlog:
            queued_bytes = self._queued_bytes_by_shard[shard]
            total_bytes = queued_bytes + len(backlog[0].encoded_batch)
            if queued_bytes and total_bytes > _MAX_SHARD_QUEUE_BYTES:
                return
            self._queued_bytes_by_shard[shard] = total_bytes
            self._deliveries.append(backlog.popleft())

    def _dequeue_delivery(self) -> Delivery:
        self._progress_time_s = time.monotonic()
        delivery = self._deliveries.popleft()
        self._queued_bytes_by_shard[delivery.shard] -= len(delivery.encoded_batch)
        self._enqueue_backlog(delivery.shard)
        return delivery

    def replace_delivery(self, queued: Delivery, replacement: Delivery) -> bool:
        """Returns whether `queued`, the last delivery of its shard, was still waiting."""
        backlog = self._backlogs_by_shard[queued.shard]
        if backlog and backlog[-1] is queued:
            backlog[-1] = replacement
            return True
        if queued not in self._deliveries:
            return False
        self._deliveries[self._deliveries.index(queued)] = replacement
        added_bytes = len(replacement.encoded_batch) - len(queued.encoded_batch)
        self._queued_bytes_by_shard[queued.shard] += added_bytes
        return True

    def discard_shard(self, shard: int) -> None:
        self._deliveries = deque(item for item in self._deliveries if item.shard != shard)
        self._queued_bytes_by_shard[shard] = 0
        self._backlogs_by_shard[shard].clear()

    def end_deliveries(self, failure: BaseException | None = None) -> None:
        self._start_timer_if_idle()
        self._failure = self._failure or failure
        self.ended.set()
        self._has_changed.set()

    def _has_valid_delivery(self) -> bool:
        while self._deliveries:
            first = self._deliveries[0]
            if not (first.discard_if_stale and first.discard_if_stale()):
                return True
        return False

    def raise_failure(self) -> None:
        if self._failure:
            raise self._failure

    def mark_handled(self, delivery: Delivery | None) -> None:
        if delivery and delivery is self.current:
            self.current = None
            self._progress_time_s = time.monotonic()
            delivery.on_handled()

    async def take_next(self, handled: Delivery | None) -> Delivery | None:
        """Returns None at the end. A delivery is returned again until it is passed as `handled`,
        so that a caller that was interrupted while it waited loses none.
        """
        self.mark_handled(handled)
        # Heartbeats and acknowledgements must run even if the queue is never empty.
        await asyncio.sleep(0)
        while not (self.current or self.ended.is_set() or self._has_valid_delivery()):
            self._has_changed.clear()
            await self._has_changed.wait()
        if self.ended.is_set():
            return None
        self.current = self.current or self._dequeue_delivery()
        return self.current
