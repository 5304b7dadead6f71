"""The blocking interface, which runs the asyncio implementation on a shared background thread."""

import asyncio
import os
import threading
from collections.abc import Coroutine, Mapping, Sequence
from datetime import datetime
from typing import Any, Literal, Self, TypeVar, Unpack

from raftgraph import _schema
from raftgraph._async_client import AsyncClient
from raftgraph._channels import ClientOptions
from raftgraph._consumer import ConsumerSession
from raftgraph._decoding import decode_message
from raftgraph._delivery import Batch, Delivery
from raftgraph._encoding import encode_message
from raftgraph._methods import BlockingMethods
from raftgraph._subscription import ConsumerOptions

_Result = TypeVar("_Result")


class _LoopThread:
    """Starts at its first use, so that a process can import this module and then fork."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._loop: asyncio.AbstractEventLoop | None = None
        self._process_id = 0

    def run_coroutine(self, coroutine: Coroutine[Any, Any, _Result]) -> _Result:
        loop = self._loop or self._start_loop()
        if self._process_id != os.getpid():
            coroutine.close()
            raise RuntimeError(
                "this process was forked after a Client had been used, which gRPC does not "
                "support; fork before the first request, or use the start method 'spawn'"
            )
        future = asyncio.run_coroutine_threadsafe(coroutine, loop)
        try:
            return future.result()
        finally:
            # Has an effect only if the wait was interrupted.
            future.cancel()

    def _start_loop(self) -> asyncio.AbstractEventLoop:
        with self._lock:
            if self._loop is None:
                self._process_id = os.getpid()
                loop = asyncio.new_event_loop()
                threading.Thread(target=loop.run_forever, name="raftgraph", daemon=True).start()
                self._loop = loop
            return self._loop


_THREAD = _LoopThread()


class Consumer:
    """Iterates over batches: each shard's in commit order, with no gap.

    One thread at a time may iterate. Any thread may call `close`.
    """

    def __init__(self, session: ConsumerSession) -> None:
        self._session = session
        self._delivery: Delivery | None = None

    def __del__(self) -> None:
        # After a `break` from an unnamed consumer's loop, a member would keep its shards.
        self._session.schedule_closing()

    def mark_handled(self) -> None:
        """Lets a group acknowledge the last batch, although no further one is requested."""
        _THREAD.run_coroutine(self._session.mark_handled(self._delivery))

    def close(self) -> None:
        """Ends the iteration. A group member acknowledges the handled batches, and leaves."""
        _THREAD.run_coroutine(self._session.close())

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Batch:
        delivery = _THREAD.run_coroutine(self._session.take_next(self._delivery))
        if delivery is None:
            raise StopIteration
        batch = delivery.decode_batch()
        self._delivery = delivery
        return batch

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


class Client(BlockingMethods):
    """Routes each request to its shard, batches concurrent requests, and retries until the timeout.

    `addresses` names any nodes, as a list or as `HOST:PORT[,...]`. Thread-safe.
    """

    def __init__(self, addresses: str | Sequence[str], **options: Unpack[ClientOptions]) -> None:
        self._client = AsyncClient(addresses, **options)

    def start_consumer(self, **options: Unpack[ConsumerOptions]) -> Consumer:
        """With `start="LATEST"`, every change that is saved after this returns is delivered."""
        return Consumer(_THREAD.run_coroutine(self._client._start_session(options)))

    def resolve_start_tokens(self, start: Literal["LATEST"] | datetime) -> dict[int, str]:
        """Returns every shard's token at `start`. Store them together before the first run."""
        return _THREAD.run_coroutine(self._client.resolve_start_tokens(start))

    def close(self) -> None:
        """Closes the consumers and the connections. Unanswered requests fail."""
        _THREAD.run_coroutine(self._client.close())

    def __enter__(self) -> Self:
        _THREAD.run_coroutine(self._client.__aenter__())
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _invoke(self, method_name: str, request: Mapping[str, Any]) -> Any:
        # The calling thread converts the values, so that a large one delays no other request.
        message = encode_message(_schema.METHODS[method_name].input_type, request)
        dispatcher = self._client._dispatcher
        return decode_message(_THREAD.run_coroutine(dispatcher.send_request(method_name, message)))
