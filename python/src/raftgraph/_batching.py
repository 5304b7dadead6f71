"""The `Batch` call to one node."""

import asyncio
import itertools
import math
import time
from collections import deque
from dataclasses import dataclass, field
from typing import Any

from raftgraph import _schema
from raftgraph._channels import Channels, TransportError
from raftgraph._decoding import decode_error
from raftgraph._errors import TRANSIENT_CODES, RaftGraphError
from raftgraph._routing import GET_ROUTING, Router, RoutingRequest
from raftgraph._stream import NodeStream

_BatchRequest = _schema.get_message_class("BatchRequest")

_TARGET_MESSAGE_BYTES = 256 << 10
_CALL_OVERHEAD_BYTES = 16
# An attempt of this age is stalled. Also the time that an answer may take after its deadline.
_STALL_THRESHOLD_MS = 200
_OVERDUE_READ_S = 0.015
_SILENCE_TIMEOUT_MS = 1000
_MAX_SILENCE_TIMEOUT_MS = 8000
_MIN_UPLOAD_BYTES_PER_MS = 50


@dataclass(slots=True)
class Attempt:
    """One attempt of a request. Its outcome is the response or a RaftGraphError."""

    kind: str
    """The request's field in a BatchCall."""
    request: Any
    byte_count: int
    deadline: float
    shard: int
    known_leaders: tuple[int, ...]
    """A stalled attempt ends when the shard's leader is none of these nodes."""
    is_retry: bool = False
    start_time: float = field(default_factory=time.monotonic)
    outcome: asyncio.Future[Any] = field(default_factory=asyncio.Future)


class BatchStream(NodeStream):
    """The attempts that are submitted while a message is being written form the next message."""

    def __init__(
        self, channels: Channels, address: str, router: Router, previous: "BatchStream | None"
    ) -> None:
        super().__init__(channels, address)
        self.open_time = time.monotonic()
        # True from a failure until a later stream to the node is established.
        self.has_failed: bool = previous is not None and previous.has_failed
        self._silence_timeout_ms: int = (
            previous._silence_timeout_ms if previous else _SILENCE_TIMEOUT_MS
        )
        self._router = router
        self._call_ids = itertools.count(1)
        self._unsent: deque[Attempt] = deque()
        self._sent: dict[int, Attempt] = {}
        # Attempts wait for the first response, so that a failure to connect is not ambiguous.
        self._is_established = False
        self._routing_version = router.table.routing_version
        # The start of the first read after the last response.
        self._first_unanswered_time = math.inf

    def submit_attempt(self, attempt: Attempt) -> None:
        self._unsent.append(attempt)
        if attempt.kind != "write":
            self._first_unanswered_time = min(self._first_unanswered_time, attempt.start_time)
        self._has_output.set()

    def is_stalled(self) -> bool:
        """Returns whether the node has answered nothing since a read that is overdue was sent."""
        is_overdue = time.monotonic() - self._first_unanswered_time > _OVERDUE_READ_S
        return is_overdue and bool(self._sent or self._unsent)

    def _take_request(self) -> Any:
        if not (self._is_established and self._unsent):
            return None
        batch = _BatchRequest()
        byte_count = 0
        now = time.monotonic()
        while self._unsent and byte_count < _TARGET_MESSAGE_BYTES:
            attempt = self._unsent.popleft()
            if not attempt.outcome.done():
                call = batch.calls.add(id=next(self._call_ids), **{attempt.kind: attempt.request})
                remaining_ms = max(1, int(1000 * (attempt.deadline - now)))
                for read in call.multi_read.reads if attempt.kind == "multi_read" else [call]:
                    getattr(read, read.WhichOneof("request")).timeout_ms = remaining_ms
                self._sent[call.id] = attempt
                byte_count += attempt.byte_count + _CALL_OVERHEAD_BYTES
        return batch

    def _handle_response(self, response: Any) -> None:
        self._router.record_cluster_time(response.cluster_time_ms)
        self._router.index.record_report(self.address, response.index_ready)
        self._first_unanswered_time = math.inf
        if response.index_declared:
            self._router.poll_table()
        if response.routing_version != self._routing_version:
            self._routing_version = response.routing_version
            self._router.request_refresh(self.address)
        if not self._is_established:
            self._is_established = True
            self.has_failed = False
            self._has_output.set()
        for result in response.results:
            self._silence_timeout_ms = _SILENCE_TIMEOUT_MS
            attempt = self._sent.pop(result.id, None)
            if attempt and not attempt.outcome.done():
                has_failed = result.HasField("error")
                attempt.outcome.set_result(
                    decode_error(result.error) if has_failed else getattr(result, attempt.kind)
                )

    def _handle_tick(self) -> None:
        if self._is_established and not self._sent and not self._unsent:
            # An unanswered probe still counts after the stalled attempts have moved.
            if self._silence_ms <= _STALL_THRESHOLD_MS:
                self._silence_ms = 0
        else:
            self._end_stalled_attempts()
        if self._silence_ms == _STALL_THRESHOLD_MS and self._is_established:
            self._tasks.start_task(self._probe_connection())
        elif self._has_timed_out():
            # A large response on a slow network also looks like silence.
            self._silence_timeout_ms = min(2 * self._silence_timeout_ms, _MAX_SILENCE_TIMEOUT_MS)
            raise TransportError("UNAVAILABLE", f"no answer from {self.address}")

    def _has_timed_out(self) -> bool:
        """A probe waits behind an upload. Only a retry gets time for that, so that a first attempt
        still leaves a dropped connection early.
        """
        overdue_ms = self._silence_ms - self._silence_timeout_ms
        return overdue_ms > 0 and all(
            overdue_ms > attempt.byte_count / _MIN_UPLOAD_BYTES_PER_MS
            for attempt in self._sent.values()
            if attempt.is_retry and not attempt.outcome.done()
        )

    async def _probe_connection(self) -> None:
        """Distinguishes a slow request from a paused node or a dropped connection."""
        await self._channels.start_call(self._channel, GET_ROUTING, RoutingRequest())
        self._silence_ms = 0

    def _end_stalled_attempts(self) -> None:
        stall_time = time.monotonic() - _STALL_THRESHOLD_MS / 1000
        error = TransportError("UNAVAILABLE", f"no answer from {self.address} within the timeout")
        for attempts, was_sent in (self._sent.values(), True), (self._unsent, False):
            for attempt in itertools.takewhile(lambda item: item.start_time < stall_time, attempts):
                self._router.request_refresh()
                has_new_leader = self._router.get_leader(attempt.shard) not in attempt.known_leaders
                if has_new_leader or attempt.deadline < stall_time:
                    _fail_attempt(attempt, error, was_sent)
        # A node that answers probes but reads no requests must not make ended attempts pile up.
        if self._unsent and self._unsent[0].start_time < stall_time:
            self._unsent = deque(attempt for attempt in self._unsent if not attempt.outcome.done())

    def _handle_close(self, error: RaftGraphError) -> None:
        # A node that refuses the token is healthy, and later requests must get the same refusal.
        self.has_failed = error.code in TRANSIENT_CODES
        for attempts, was_sent in (self._sent.values(), True), (self._unsent, False):
            for attempt in attempts:
                _fail_attempt(attempt, error, was_sent)
        self._sent.clear()
        self._unsent.clear()


def _fail_attempt(attempt: Attempt, error: RaftGraphError, was_sent: bool) -> None:
    if not attempt.outcome.done():
        code = "OUTCOME_UNKNOWN" if was_sent and attempt.kind == "write" else error.code
        attempt.outcome.set_result(RaftGraphError(code, error.message))
