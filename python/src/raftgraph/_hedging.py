"""Repeats a read on another node when it is slower than usual."""

import asyncio
import time
from collections.abc import Callable
from typing import Any

from raftgraph._batching import Attempt
from raftgraph._errors import RaftGraphError

_MIN_DELAY_S = 0.01
_DELAY_IN_MEDIANS = 3
_MEDIAN_STEP = 1.02
# At most this share of the reads is repeated, so that hedging cannot overload the cluster.
_BUDGET_PER_READ = 0.05
_MAX_BUDGET = 20.0


class Hedger:
    def __init__(self) -> None:
        self._median_latency_s = _MIN_DELAY_S
        self._budget = _MAX_BUDGET

    async def wait_for_outcome(
        self, attempt: Attempt, start_hedge: Callable[[], Attempt | None]
    ) -> Any:
        """Returns the outcome of `attempt`, or the response of a hedge that succeeds before it."""

        def send_hedge() -> None:
            if self._budget >= 1 and (hedge := start_hedge()):
                self._budget -= 1
                hedge.outcome.add_done_callback(accept_hedge)

        def accept_hedge(outcome: asyncio.Future[Any]) -> None:
            if not attempt.outcome.done() and not isinstance(outcome.result(), RaftGraphError):
                attempt.outcome.set_result(outcome.result())

        self._budget = min(self._budget + _BUDGET_PER_READ, _MAX_BUDGET)
        delay_s = max(_MIN_DELAY_S, _DELAY_IN_MEDIANS * self._median_latency_s)
        timer = asyncio.get_running_loop().call_later(delay_s, send_hedge)
        try:
            return await attempt.outcome
        finally:
            timer.cancel()
            is_above_median = time.monotonic() - attempt.start_time > self._median_latency_s
            self._median_latency_s *= _MEDIAN_STEP if is_above_median else 1 / _MEDIAN_STEP
