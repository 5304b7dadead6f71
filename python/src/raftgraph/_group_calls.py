"""The unary calls of a consumer."""

import asyncio
from typing import Any

from raftgraph import _schema
from raftgraph._channels import Channels
from raftgraph._encoding import encode_message
from raftgraph._errors import TRANSIENT_CODES, RaftGraphError
from raftgraph._routing import Router

_CALL_TIMEOUT_S = 2.5


class GroupCalls:
    """Sends the calls of the `ConsumerGroups` service to one node."""

    def __init__(self, channels: Channels, router: Router) -> None:
        self._channels = channels
        self._router = router
        self._address = ""
        self._search_lock = asyncio.Lock()

    async def call_method(self, name: str, **fields: Any) -> Any:
        """Makes one attempt. After a transient failure, the next uses a node that has answered."""
        method_name = f"ConsumerGroups/{name}"
        request = encode_message(_schema.METHODS[method_name].input_type, fields)
        address = await self._find_address()
        try:
            return await self._channels.call_unary(address, method_name, request, _CALL_TIMEOUT_S)
        except RaftGraphError as error:
            if error.code in TRANSIENT_CODES and address == self._address:
                self._address = ""
            raise

    async def _find_address(self) -> str:
        """The timeout includes the wait for the searches of other shards."""
        try:
            async with asyncio.timeout(_CALL_TIMEOUT_S), self._search_lock:
                self._address = self._address or await self._router.find_responsive_address()
                return self._address
        except TimeoutError:
            raise RaftGraphError("UNAVAILABLE", "no node of the cluster answers") from None
