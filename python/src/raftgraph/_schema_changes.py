"""Waits for a schema change with short calls, so that the wait outlasts the failure of a node."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import Any

from raftgraph._errors import RaftGraphError

_RETRY_DELAY_S = 0.2
_MAX_WAIT_S = 1.0


async def apply_schema(
    request: Any, timeout_s: float, send_call: Callable[[Any], Awaitable[Any]]
) -> Any:
    """Raises OUTCOME_UNKNOWN once the calls have been failing for `timeout_s`."""
    request.wait_ms = 0
    response = await send_call(request)
    request.wait_ms = round(1000 * min(timeout_s / 4, _MAX_WAIT_S))
    last_response_time = time.monotonic()
    while response.HasField("pending_change"):
        is_last_attempt = time.monotonic() - last_response_time > timeout_s
        request.pending_change = response.pending_change
        try:
            response = await send_call(request)
            last_response_time = time.monotonic()
        except RaftGraphError as error:
            if error.code in ("CONDITION_FAILED", "PARTIALLY_APPLIED"):
                raise
            if is_last_attempt:
                raise RaftGraphError("OUTCOME_UNKNOWN", error.message) from None
            await asyncio.sleep(_RETRY_DELAY_S)
    return response
