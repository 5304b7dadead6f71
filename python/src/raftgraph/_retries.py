"""Which failed attempts are repeated, when, and which error is reported in the end."""

import random

from raftgraph._errors import TRANSIENT_CODES, RaftGraphError

# STORAGE_FULL is transient, but does not end within a request's timeout.
_RETRYABLE_CODES = (TRANSIENT_CODES - {"STORAGE_FULL"}) | {"OUTCOME_UNKNOWN"}
# These follow from the request itself, or from the outcome that is logged under its id.
_DETERMINISTIC_CODES = {
    "INVALID_ARGUMENT",
    "LIMIT_EXCEEDED",
    "CONDITION_FAILED",
    "REQUEST_ID_REUSED",
    "PARTIALLY_APPLIED",
}
_MAX_BACKOFF_MS = 500
_UNPACED_RETRY_COUNT = 2


class RetryState:
    """The failed attempts of one request."""

    def __init__(self) -> None:
        self._error = RaftGraphError("UNAVAILABLE", "no attempt was made")
        self._failure_count = 0
        self._is_ambiguous = False

    def record_failure(self, failure: RaftGraphError, delayed_count: int) -> float | None:
        """Returns the delay in seconds before the next attempt, or None if there is none.

        Each of the `delayed_count` requests that wait for a retry adds up to 1 ms, so that together
        they send at most about 2,000 attempts a second.
        """
        self._is_ambiguous |= "OUTCOME_UNKNOWN" in (failure.code, *_list_part_codes(self._error))
        # A later refusal does not undo the part that an earlier attempt applied.
        if self._error.code != "PARTIALLY_APPLIED" or failure.code == "PARTIALLY_APPLIED":
            self._error = failure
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
        error = self._error
        is_deterministic = error.code in _DETERMINISTIC_CODES and not _is_retryable(error)
        if is_deterministic or not self._is_ambiguous:
            return error
        return RaftGraphError(
            "OUTCOME_UNKNOWN",
            "the write may have been applied; retry it with the same request_id. "
            f"Last failure: {error.message}",
        )


def _list_part_codes(error: RaftGraphError) -> list[str | None]:
    return [result.get("error_code") for result in error.detail.get("results", ())]


def _is_retryable(error: RaftGraphError) -> bool:
    return not _RETRYABLE_CODES.isdisjoint([error.code, *_list_part_codes(error)])
