"""Routes and retries requests. Both clients run this on an event loop."""

import asyncio
import secrets
import time
from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from typing import Any

from raftgraph import _schema
from raftgraph._batching import Attempt, BatchStream
from raftgraph._channels import Channels, ClientOptions, TransportError
from raftgraph._decoding import decode_error, decode_message
from raftgraph._errors import IncompleteWriteError, RaftGraphError
from raftgraph._hedging import Hedger
from raftgraph._retries import RetryQueue, RetryState
from raftgraph._routing import Router
from raftgraph._schema_changes import apply_schema
from raftgraph._tasks import TaskSet

_MultiReadResponse = _schema.get_message_class("MultiReadResponse")
_BATCH_KINDS = {
    field.message_type: field.name
    for field in _schema.get_message_class("BatchCall").DESCRIPTOR.oneofs_by_name["request"].fields
}
_MAX_REQUEST_BYTES = (4 << 20) + (256 << 10)
_MAX_READ_COUNT = 256
_MAX_WHOLE_BYTES = 16 << 10
# Ends the error of a read that would take its multi_read above the response limit.
_TOO_LARGE_SUFFIX = "narrow this read, or send it alone"
_RECONNECT_INTERVAL_S = 0.1
# Retries end before the server's default deduplication window of 5 minutes does.
_MAX_RETRY_PERIOD_S = 240
_STALL_REFUSAL = (
    "UNAVAILABLE",
    "this node was paused or stalled, so the request may be outdated and was not applied; retry",
)
_AUDIT_REFUSAL = (
    "UNAVAILABLE",
    "this node cannot write its audit log, so the request was not applied; retry on another node",
)
_STALL_RETRY_DELAY_S = 0.25
_EXPIRED_ATTEMPT_REFUSAL = (
    "OUTCOME_UNKNOWN",
    "first_attempt_time_ms is older than write.deduplication.window, so this attempt was refused;"
    " read the data to learn whether an earlier attempt was applied",
)
_OUTDATED_TIME_MESSAGE = (
    "the client's cluster time was outdated, so the write was not applied; retry"
)
_INCOMPLETE_CODES = ("OUTCOME_UNKNOWN", "PARTIALLY_APPLIED")


class Dispatcher:
    def __init__(self, addresses: str | Sequence[str], options: ClientOptions) -> None:
        check_option_names(options, ClientOptions)
        timeout_ms = options.get("timeout_ms", 10_000)
        if not 1 <= timeout_ms < 2**32:
            raise ValueError(f"timeout_ms must be from 1 to {2**32 - 1}, but is {timeout_ms}")
        self.timeout_s = timeout_ms / 1000
        self.channels = Channels(options)
        self.router = Router(addresses, self.channels, self.timeout_s)
        self._streams: dict[str, BatchStream] = {}
        self._hedger = Hedger()
        self._tasks = TaskSet()
        self._loop: asyncio.AbstractEventLoop | None = None
        self._retry_queue = RetryQueue()
        self._is_closed = False

    async def connect(self, timeout_s: float | None = None) -> None:
        self._loop = self._loop or asyncio.get_running_loop()
        if self._is_closed:
            raise RaftGraphError("UNAVAILABLE", "the client is closed")
        if self._loop is not asyncio.get_running_loop():
            raise RuntimeError("an AsyncClient can be used on only one event loop")
        await self.router.ensure_table(timeout_s)

    async def send_request(self, method_name: str, request: Any) -> Any:
        start_time = time.monotonic()
        kind = _BATCH_KINDS.get(request.DESCRIPTOR)
        try:
            await self.connect(getattr(request, "timeout_ms", 0) / 1000 or None)
        except RaftGraphError as error:
            if kind != "write" or not _is_resent(request):
                raise
            retries = RetryState(is_resent=True)
            retries.record_failure(error)
            raise _create_incomplete_error(retries.get_final_error(), request) from None
        if method_name == "SchemaService/ApplySchema":
            return await apply_schema(
                request, self.timeout_s, lambda call: self._send_unary(method_name, call)
            )
        if kind is None:
            return await self._send_unary(method_name, request)
        if kind == "write":
            return await self._send_write(request, start_time)
        if kind == "multi_read":
            return await self._send_reads(request)
        return await self._send_batched(kind, request, start_time)

    async def close(self) -> None:
        self._is_closed = True
        await self._tasks.cancel_tasks()
        await self.router.close()
        await self.channels.close()

    async def _send_unary(self, method_name: str, request: Any) -> Any:
        """Repeats only a call that a node refuses to run, after its pause or for its audit log."""
        first_address: str | None = self.router.seed_addresses[0]
        timeout_s = self.timeout_s
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                return await self._send_unary_attempt(
                    method_name, request, timeout_s, first_address
                )
            except RaftGraphError as error:
                if (error.code, error.message) == _AUDIT_REFUSAL:
                    # Each later attempt selects a random node.
                    first_address = None
                elif (error.code, error.message) != _STALL_REFUSAL:
                    raise
                await asyncio.sleep(min(_STALL_RETRY_DELAY_S, deadline - time.monotonic()))
                timeout_s = deadline - time.monotonic()
                if timeout_s < _STALL_RETRY_DELAY_S or self._is_closed:
                    raise

    async def _send_unary_attempt(
        self, method_name: str, request: Any, timeout_s: float, first_address: str | None
    ) -> Any:
        address = await self.router.find_responsive_address(first_address)
        # Lets the node refuse a command that the network delivers after its timeout.
        time_ms = self.router.get_cluster_time_ms()
        deadline_time_ms = round(time_ms + 1000 * timeout_s) if time_ms else 0
        try:
            return await self.channels.call_unary(
                address, method_name, request, timeout_s, deadline_time_ms=deadline_time_ms
            )
        except TransportError as error:
            if method_name.startswith("ClusterService/"):
                raise
            raise RaftGraphError("OUTCOME_UNKNOWN", error.message) from None

    async def _send_write(self, request: Any, start_time: float) -> Any:
        is_resent = _is_resent(request)
        if not request.request_id:
            request.request_id = secrets.token_urlsafe(15)
            request.request_id_is_unique = True
        try:
            return await self._send_batched("write", request, start_time, is_resent)
        except RaftGraphError as error:
            if error.code not in _INCOMPLETE_CODES:
                raise
            # A retry request without a time would count as a new write, however late it is sent.
            request.first_attempt_time_ms = request.first_attempt_time_ms or 1
            raise _create_incomplete_error(error, request) from None

    async def _send_reads(self, request: Any) -> Any:
        """Sends `request` whole to an index node, or else each read to its shard.

        A read that fails is retried by itself.
        """
        reads = request.reads
        start_time = time.monotonic()
        if not 1 <= len(reads) <= _MAX_READ_COUNT:
            message = f"reads must have 1 to {_MAX_READ_COUNT} values, but has {len(reads)}"
            raise RaftGraphError("LIMIT_EXCEEDED" if reads else "INVALID_ARGUMENT", message)
        node, outcome = await self._send_whole(request, start_time)
        if outcome is None or isinstance(outcome, RaftGraphError):
            calls = [self._send_read(read, start_time, node, outcome) for read in reads]
            return _MultiReadResponse(results=await asyncio.gather(*calls))
        retries_by_index = {
            index: self._send_read(reads[index], start_time, node, decode_error(result.error))
            for index, result in enumerate(outcome.results)
            if result.HasField("error")
        }
        if retries_by_index:
            retried = _MultiReadResponse(results=await asyncio.gather(*retries_by_index.values()))
            for index, result in zip(retries_by_index, retried.results, strict=True):
                outcome.results[index].CopyFrom(result)
        return outcome

    async def _send_whole(self, request: Any, start_time: float) -> tuple[int, Any]:
        """Returns the node and the outcome of one attempt, or no outcome if none is suitable."""
        if not self.router.index.covers("multi_read", request):
            return 0, None
        reads = [getattr(read, read.WhichOneof("request")) for read in request.reads]
        byte_count = request.ByteSize()
        if byte_count > _MAX_WHOLE_BYTES or len({read.timeout_ms for read in reads}) > 1:
            return 0, None
        node, stream = self._select_index_stream(0)
        if stream is None:
            return 0, None
        deadline = start_time + (reads[0].timeout_ms / 1000 or self.timeout_s)
        shard = self.router.get_shard(reads[0])
        known_leaders = (0, node, self.router.get_leader(shard))
        attempt = Attempt("multi_read", request, byte_count, deadline, shard, known_leaders)
        stream.submit_attempt(attempt)
        outcome = await self._wait_for_outcome(attempt, node)
        if not isinstance(outcome, RaftGraphError):
            self._retry_queue.record_success(None)
        return node, outcome

    async def _send_read(
        self, read: Any, start_time: float, failed_node: int, failure: RaftGraphError | None
    ) -> dict[str, Any]:
        """`failure` is the read's outcome within its whole `multi_read`."""
        try:
            if not (kind := read.WhichOneof("request")):
                names = ", ".join(read.DESCRIPTOR.fields_by_name)
                raise RaftGraphError("INVALID_ARGUMENT", f"a read must have one of {names}")
            if failure and failure.message.endswith(_TOO_LARGE_SUFFIX):
                failure = None
            first_attempt = (failed_node, failure) if failure else None
            request = getattr(read, kind)
            return {kind: await self._send_batched(kind, request, start_time, False, first_attempt)}
        except RaftGraphError as error:
            return {"error": {"code": error.code, "message": error.message}}

    async def _send_batched(
        self,
        kind: str,
        request: Any,
        start_time: float,
        is_resent: bool = False,
        failed_attempt: tuple[int, RaftGraphError] | None = None,
    ) -> Any:
        byte_count = request.ByteSize()
        if byte_count > _MAX_REQUEST_BYTES:
            # The node would close the stream, and so fail the other requests on it.
            message = f"the request has {byte_count} bytes and the limit is {_MAX_REQUEST_BYTES}"
            raise RaftGraphError("LIMIT_EXCEEDED", f"{message}; split it")
        deadline = start_time + (request.timeout_ms / 1000 or self.timeout_s)
        retry_deadline = min(deadline, start_time + _MAX_RETRY_PERIOD_S)
        shard = self.router.get_shard(request)
        retries: RetryState | None = None
        avoided_node = 0
        # The client chooses first_attempt_time_ms until an attempt may have been applied.
        is_new_write = kind == "write" and not request.first_attempt_time_ms
        while True:
            if is_new_write:
                request.first_attempt_time_ms = self.router.get_cluster_time_ms()
            node, stream = self._select_stream(kind, request, shard, avoided_node)
            if failed_attempt:
                (node, outcome), failed_attempt = failed_attempt, None
            elif stream is None:
                message = "no node of the cluster is reachable"
                if self.router.search_error:
                    message += f": {self.router.search_error.message}"
                outcome = RaftGraphError("UNAVAILABLE", message)
            else:
                known_leaders = (0, node, self.router.get_leader(shard))
                attempt = Attempt(kind, request, byte_count, deadline, shard, known_leaders)
                attempt.is_retry = retries is not None
                stream.submit_attempt(attempt)
                outcome = await self._wait_for_outcome(attempt, node)
            if not isinstance(outcome, RaftGraphError):
                self._retry_queue.record_success(retries)
                return outcome
            if is_new_write and (outcome.code, outcome.message) == _EXPIRED_ATTEMPT_REFUSAL:
                outcome = RaftGraphError("UNAVAILABLE", _OUTDATED_TIME_MESSAGE)
            is_new_write = is_new_write and outcome.code not in _INCOMPLETE_CODES
            if outcome.code in ("UNAVAILABLE", "NO_QUORUM", "OUTCOME_UNKNOWN"):
                self.router.request_refresh()
            # Another node would only forward the request to the same overloaded leader.
            avoided_node = 0 if outcome.code == "OVERLOADED" else node
            retries = retries or RetryState(is_resent)
            if not await self._wait_for_retry(retries, outcome, retry_deadline):
                raise retries.get_final_error()

    async def _wait_for_outcome(self, attempt: Attempt, node: int) -> Any:
        if attempt.kind == "write":
            return await attempt.outcome
        return await self._hedger.wait_for_outcome(
            attempt, partial(self._start_hedge, attempt, node)
        )

    def _start_hedge(self, attempt: Attempt, slow_node: int) -> Attempt | None:
        if self._is_closed:
            return None
        node, stream = self._select_stream(attempt.kind, attempt.request, attempt.shard, slow_node)
        if node == slow_node:
            # It is the only index node, so the hedge goes to the shard.
            node, stream = self._select_stream("", None, attempt.shard, slow_node)
        if stream is None or node == slow_node:
            return None
        hedge = replace(attempt, start_time=time.monotonic(), outcome=asyncio.Future())
        stream.submit_attempt(hedge)
        return hedge

    async def _wait_for_retry(
        self, retries: RetryState, failure: RaftGraphError, deadline: float
    ) -> bool:
        """Returns whether another attempt may start."""
        backoff_s = retries.record_failure(failure)
        if backoff_s is None or self._is_closed:
            return False
        may_retry = await self._retry_queue.wait_for_retry(retries, backoff_s, deadline)
        return may_retry and not self._is_closed

    def _select_stream(
        self, kind: str, request: Any, shard: int, avoided_node: int
    ) -> tuple[int, BatchStream | None]:
        """Prefers an index node that covers `request`, then the leader, then the other replicas,
        then any node, which forwards the request.

        `avoided_node` comes last. Leadership leaves a slow node, and the requests follow it.
        """
        router = self.router
        if router.index.covers(kind, request):
            node, stream = self._select_index_stream(avoided_node)
            if stream:
                return node, stream
        nodes = [router.get_leader(shard), *router.get_replicas(shard), *router.addresses_by_node]
        if avoided_node:
            nodes.sort(key=lambda node: node == avoided_node)
        for node in nodes:
            address = router.addresses_by_node.get(node)
            if address and not (stream := self._get_stream(address)).has_failed:
                return node, stream
        return 0, None

    def _select_index_stream(self, avoided_node: int) -> tuple[int, BatchStream | None]:
        """A stalled index node is still preferred to the shards, which could not carry its load."""
        nodes_by_address = {item: node for node, item in self.router.addresses_by_node.items()}

        def get_rank(address: str) -> int | None:
            if address not in nodes_by_address or (stream := self._get_stream(address)).has_failed:
                return None
            return 2 * (nodes_by_address[address] == avoided_node) + stream.is_stalled()

        address = self.router.index.select_address(get_rank)
        return (nodes_by_address[address], self._get_stream(address)) if address else (0, None)

    def _get_stream(self, address: str) -> BatchStream:
        """Returns a stream that is open or has failed. A failed one reconnects periodically."""
        stream = self._streams.get(address)
        if stream is None or (stream.is_closed and _may_reconnect(stream)):
            stream = BatchStream(self.channels, address, self.router, stream)
            self._streams[address] = stream
            self._tasks.start_task(stream.run_call("GraphService/Batch"))
        return stream


def _is_resent(write: Any) -> bool:
    return bool(write.request_id and write.first_attempt_time_ms)


def _create_incomplete_error(error: RaftGraphError, write: Any) -> IncompleteWriteError:
    incomplete = IncompleteWriteError(error.code, error.message, error.detail)
    incomplete.retry_request = decode_message(write)
    return incomplete


def _may_reconnect(stream: BatchStream) -> bool:
    return not stream.has_failed or time.monotonic() - stream.open_time >= _RECONNECT_INTERVAL_S


def check_option_names(options: Any, option_type: type) -> None:
    for name in options.keys() - option_type.__annotations__.keys():
        valid_names = ", ".join(option_type.__annotations__)
        raise TypeError(f"{name} is not an option; the options are {valid_names}")
