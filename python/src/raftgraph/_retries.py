"""Which failed attempts are repeated, when, and which error is reported in the end."""

import asyncio
import random
import time
from collections import OrderedDict
from typing import Any

from raftgraph._errors import TRANSIENT_CODES, RaftGraphError

# STORAGE_FULL is transient, but does not end within a request's timeout.
_RETRYABLE_CODES = (TRANSIENT_CODES - {"STORAGE_FULL"}) | {"OUTCOME_UNKNOWN"}
# These hold for every attempt: they follow from the request itself, or from a committed outcome.
_FINAL_CODES = {
    "INVALID_ARGUMENT",
    "LIMIT_EXCEEDED",
    "CONDITION_FAILED",
    "REQUEST_ID_REUSED",
    "FENCED",
}
_MAX_BACKOFF_MS = 500
_UNPACED_RETRY_COUNT = 2
_SUCCESSES_PER_RETRY = 10


class RetryState:
    """The failed attempts of one request."""

    def __init__(self, is_resent: bool = False) -> None:
        """`is_resent` means that an earlier call may have applied the write."""
        code = "OUTCOME_UNKNOWN" if is_resent else "UNAVAILABLE"
        self._error = RaftGraphError(code, "no attempt was made")
        self._failure_count = 0
        self._was_overloaded = False

    def record_failure(self, failure: RaftGraphError) -> float | None:
        """Returns the backoff in seconds before the next attempt, or None if there is none."""
        self._error = _merge_errors(self._error, failure)
        if not _is_retryable(failure):
            return None
        self._was_overloaded = failure.code == "OVERLOADED"
        first_backoff_ms = 64 if self._was_overloaded else 1
        backoff_ms = min(_MAX_BACKOFF_MS, first_backoff_ms << self._failure_count)
        self._failure_count += 1
        return random.uniform(backoff_ms / 2, backoff_ms) / 1000

    def has_failed_repeatedly(self) -> bool:
        return self._failure_count > _UNPACED_RETRY_COUNT

    def needs_pacing(self) -> bool:
        return self._was_overloaded or self.has_failed_repeatedly()

    def get_final_error(self) -> RaftGraphError:
        return self._error


class RetryQueue:
    """The requests that wait for a retry. Timers pace them while no request succeeds, and
    successes resume them earlier, oldest first.
    """

    def __init__(self) -> None:
        self._delayed_count = 0
        self._success_count = 0
        # The requests whose backoff has ended.
        self._waiters: OrderedDict[asyncio.Event, None] = OrderedDict()

    async def wait_for_retry(self, state: RetryState, backoff_s: float, deadline: float) -> bool:
        """Returns whether another attempt may start before `deadline`."""
        if time.monotonic() + backoff_s >= deadline:
            return False
        resumed = asyncio.Event()
        self._delayed_count += 1
        try:
            await asyncio.sleep(backoff_s)
            if state.needs_pacing():
                self._waiters[resumed] = None
                # Each request adds up to 1 ms, so that the timers send 2,000 attempts a second.
                retry_time = time.monotonic() + random.uniform(0, self._delayed_count) / 1000
                try:
                    async with asyncio.timeout(min(retry_time, deadline) - time.monotonic()):
                        await resumed.wait()
                except TimeoutError:
                    if retry_time >= deadline:
                        return False
        finally:
            self._delayed_count -= 1
            self._waiters.pop(resumed, None)
        return time.monotonic() < deadline

    def record_success(self, state: RetryState | None) -> None:
        self._success_count += 1
        if state and state.has_failed_repeatedly():
            # This doubles the retries per round trip once an outage has ended.
            self._resume_requests(2)
        elif self._success_count % _SUCCESSES_PER_RETRY == 0:
            self._resume_requests(1)

    def _resume_requests(self, count: int) -> None:
        for _ in range(min(count, len(self._waiters))):
            self._waiters.popitem(last=False)[0].set()


def _merge_errors(earlier: RaftGraphError, latest: RaftGraphError) -> RaftGraphError:
    """Returns an error that is true of both `latest` and the attempts that `earlier` describes."""
    partial, other = (latest, earlier) if latest.detail.get("results") else (earlier, latest)
    message = "the write may have been applied; retry it with the same request_id"
    message += f". Last failure: {latest.message}"
    reported = partial.detail.get("results")
    if not reported:
        # The last attempt often reaches a dead node, or has too little time to learn the cause.
        if (earlier.code, latest.code) == ("NO_QUORUM", "UNAVAILABLE"):
            return earlier
        if latest.code in _FINAL_CODES or "OUTCOME_UNKNOWN" not in (earlier.code, latest.code):
            return latest
        return RaftGraphError("OUTCOME_UNKNOWN", message)
    # An error without results applies to every mutation.
    other_results = other.detail.get("results") or [
        {**result, "outcome": "FAILED", "version": 0, "error_code": other.code}
        for result in reported
    ]
    results = [max(pair, key=_get_precedence) for pair in zip(reported, other_results, strict=True)]
    # Success needs a bookmark, which only an attempt that reaches every shard returns.
    if not any(result.get("error_code") for result in results):
        return RaftGraphError("OUTCOME_UNKNOWN", message)
    detail = {**partial.detail, "results": results}
    if any(
        result != previous and result.get("error_code") == "OUTCOME_UNKNOWN"
        for result, previous in zip(results, reported, strict=True)
    ):
        return RaftGraphError("OUTCOME_UNKNOWN", message, detail)
    return RaftGraphError(partial.code, partial.message, detail)


def _get_precedence(result: dict[str, Any]) -> tuple[bool, bool, bool]:
    """Applied outranks finally rejected, then unknown, then the refusal of one attempt."""
    code = result.get("error_code")
    return code is None, code in _FINAL_CODES, code == "OUTCOME_UNKNOWN"


def _list_part_codes(error: RaftGraphError) -> list[str | None]:
    return [result.get("error_code") for result in error.detail.get("results", ())]


def _is_retryable(error: RaftGraphError) -> bool:
    return not _RETRYABLE_CODES.isdisjoint([error.code, *_list_part_codes(error)])
