"""The batches between a consumer's subscriptions and the application."""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

from raftgraph import _schema, messages
from raftgraph._decoding import decode_message

StreamBatch = _schema.get_message_class("StreamBatch")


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
    """The credits of the subscriptions bound its size."""

    def __init__(self) -> None:
        self._deliveries: deque[Delivery] = deque()
        self._has_changed = asyncio.Event()
        self._failure: BaseException | None = None
        self.current: Delivery | None = None
        self.ended = asyncio.Event()
        self.session_deadline_s = time.monotonic()
        """In a group, the time before which the session cannot have timed out."""

    def add_delivery(self, delivery: Delivery) -> None:
        if delivery.is_revocation:
            self._deliveries.appendleft(delivery)
        else:
            self._deliveries.append(delivery)
        self._has_changed.set()

    def replace_delivery(self, queued: Delivery, replacement: Delivery) -> bool:
        """Returns whether `queued` was still waiting."""
        if queued not in self._deliveries:
            return False
        self._deliveries[self._deliveries.index(queued)] = replacement
        return True

    def discard_shard(self, shard: int) -> None:
        self._deliveries = deque(item for item in self._deliveries if item.shard != shard)

    def end_deliveries(self, failure: BaseException | None = None) -> None:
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
        self.current = self.current or self._deliveries.popleft()
        return self.current
