"""What the bidirectional calls of requests and of consumers share."""

import asyncio
import contextlib
from abc import ABC, abstractmethod
from typing import Any

import grpc

from raftgraph._channels import Channels, TransportError, convert_failure
from raftgraph._errors import RaftGraphError
from raftgraph._tasks import TaskSet

TICK_MS = 50


class NodeStream(ABC):
    """One bidirectional call, on a connection of its own that closes with it."""

    _response_class: Any = None
    """Replaces the method's response type."""

    def __init__(self, channels: Channels, address: str) -> None:
        self.address = address
        self.is_closed = False
        self._channels = channels
        self._channel = channels.open_channel(address)
        self._plan_id = channels.plan_id
        self._has_output = asyncio.Event()
        self._failure: asyncio.Future[BaseException] = asyncio.Future()
        self._tasks = TaskSet(self._record_failure)
        # Counted in ticks, so that a blocked event loop does not look like a silent node.
        self._silence_ms = 0

    async def run_call(self, method_name: str) -> None:
        """Runs the call until it fails or this task is cancelled."""
        error: RaftGraphError = TransportError("UNAVAILABLE", "the client is closed")
        try:
            call = self._channels.start_call(
                self._channel, method_name, response_class=self._response_class
            )
            self._tasks.start_task(self._read_responses(call))
            self._tasks.start_task(self._write_requests(call))
            self._tasks.start_task(self._run_ticks())
            raise await self._failure
        except grpc.aio.AioRpcError as failure:
            error = convert_failure(failure, self.address)
        except RaftGraphError as failure:
            error = failure
        finally:
            self.is_closed = True
            self._handle_close(error)
            await self._channel.close()
            await self._tasks.cancel_tasks()

    def _record_failure(self, failure: BaseException) -> None:
        if not self._failure.done():
            self._failure.set_result(failure)

    async def _read_responses(self, call: Any) -> None:
        while (response := await call.read()) is not grpc.aio.EOF:
            self._silence_ms = 0
            self._handle_response(response)
        raise TransportError("UNAVAILABLE", f"{self.address} ended the call")

    async def _write_requests(self, call: Any) -> None:
        # A write fails only with the call, whose status the reader reports.
        with contextlib.suppress(grpc.aio.AioRpcError, asyncio.InvalidStateError):
            while await self._has_output.wait():
                self._has_output.clear()
                while (request := self._take_request()) is not None:
                    await call.write(request)

    async def _run_ticks(self) -> None:
        while True:
            await asyncio.sleep(TICK_MS / 1000)
            self._silence_ms += TICK_MS
            if (
                self._plan_id != self._channels.plan_id
                and self.address in self._channels.fenced_addresses
            ):
                raise TransportError("UNAVAILABLE", f"admin force-leader has fenced {self.address}")
            self._handle_tick()

    @abstractmethod
    def _take_request(self) -> Any:
        """Returns the next message to send, or None. Called after `_has_output` was set."""

    @abstractmethod
    def _handle_response(self, response: Any) -> None: ...

    @abstractmethod
    def _handle_tick(self) -> None:
        """May raise RaftGraphError to end the call."""

    @abstractmethod
    def _handle_close(self, error: RaftGraphError) -> None: ...
