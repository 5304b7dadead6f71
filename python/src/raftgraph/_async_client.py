"""The asyncio interface."""

import asyncio
from collections.abc import Mapping, Sequence
from datetime import datetime
from typing import Any, Literal, Self, Unpack

from raftgraph import _schema
from raftgraph._channels import ClientOptions
from raftgraph._consumer import ConsumerSession
from raftgraph._decoding import decode_message
from raftgraph._delivery import Batch, Delivery
from raftgraph._dispatcher import Dispatcher
from raftgraph._encoding import encode_message
from raftgraph._methods import AsyncMethods
from raftgraph._subscription import ConsumerOptions


class AsyncConsumer:
    """Iterates over batches: each shard's in commit order, with no gap. For one task at a time."""

    def __init__(self, session: ConsumerSession) -> None:
        self._session = session
        self._delivery: Delivery | None = None

    def __del__(self) -> None:
        # After a `break` from an unnamed consumer's loop, a member would keep its shards.
        self._session.schedule_closing()

    async def mark_handled(self) -> None:
        """Lets a group acknowledge the last batch, although no further one is requested."""
        await self._session.mark_handled(self._delivery)

    async def close(self) -> None:
        """Ends the iteration. A group member acknowledges the handled batches, and leaves."""
        await self._session.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Batch:
        self._delivery = await self._session.take_next(self._delivery)
        if self._delivery is None:
            raise StopAsyncIteration
        return self._delivery.decode_batch()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()


class AsyncClient(AsyncMethods):
    """Routes each request to its shard, batches concurrent requests, and retries until the timeout.

    `addresses` names any nodes, as a list or as `HOST:PORT[,...]`. A client belongs to one event
    loop. Cancelling a task does not cancel a write that has been sent.
    """

    def __init__(self, addresses: str | Sequence[str], **options: Unpack[ClientOptions]) -> None:
        self._dispatcher = Dispatcher(addresses, options)
        self._sessions: set[ConsumerSession] = set()

    async def start_consumer(self, **options: Unpack[ConsumerOptions]) -> AsyncConsumer:
        """With `start="LATEST"`, every change that is saved after this returns is delivered."""
        return AsyncConsumer(await self._start_session(options))

    async def resolve_start_tokens(self, start: Literal["LATEST"] | datetime) -> dict[int, str]:
        """Returns every shard's token at `start`. Store them together before the first run."""
        session = await self._start_session({"start": start, "follow": False})
        return await session.read_start_tokens()

    async def close(self) -> None:
        """Closes the consumers and the connections. Unanswered requests fail."""
        await asyncio.gather(*(session.close() for session in self._sessions))
        await self._dispatcher.close()

    async def __aenter__(self) -> Self:
        try:
            await self._dispatcher.connect()
        except BaseException:
            await self.close()
            raise
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def _start_session(self, options: ConsumerOptions) -> ConsumerSession:
        session = ConsumerSession(self._dispatcher, options, self._sessions.discard)
        self._sessions.add(session)
        await session.start()
        return session

    async def _invoke(self, method_name: str, request: Mapping[str, Any]) -> Any:
        message = encode_message(_schema.METHODS[method_name].input_type, request)
        return decode_message(await self._dispatcher.send_request(method_name, message))
