"""Which failed attempts are repeated, when, and which error is reported in the end."""

import random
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


class RetryState:
    """The failed attempts of one request."""

    def __init__(self, is_resent: bool = False) -> None:
        """`is_resent` means that an earlier call may have applied the write."""
        code = "OUTCOME_UNKNOWN" if is_resent else "UNAVAILABLE"
        self._error = RaftGraphError(code, "no attempt was made")
        self._failure_count = 0

    def record_failure(self, failure: RaftGraphError, delayed_count: int) -> float | None:
        """Returns the delay in seconds before the next attempt, or None if there is none.

        Each of the `delayed_count` requests that wait for a retry adds up to 1 ms, so that together
        they send at most about 2,000 attempts a second.
        """
        self._error = _merge_errors(self._error, failure)
        if not _is_retryable(failure):
            return None
        is_overloaded = failure.code == "OVERLOADED"
        backoff_ms = min(_MAX_BACKOFF_MS, (64 if is_overloaded else 1) << self._failure_count)
        self._failure_count += 1
        delay_ms = random.uniform(backoff_ms / 2, backoff_ms)
        if is_overloaded or self._failure_count > _UNPACED_RETRY_COUNT:
            delay_ms += random.uniform(0, delayed_count)
        return delay_ms / 1000

    def get_final_error(self) -> RaftGraphError:
        return self._error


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
