"""The exceptions of the client."""

from typing import Any

from raftgraph import messages

TRANSIENT_CODES = frozenset(
    {"NO_QUORUM", "UNAVAILABLE", "OVERLOADED", "STORAGE_FULL", "REPLICA_TOO_STALE"}
)


class RaftGraphError(Exception):
    """A failed request or stream. `code` names the error; `detail` has its other fields."""

    def __init__(self, code: str, message: str, detail: dict[str, Any] | None = None) -> None:
        super().__init__(code, message, detail)
        self.code = code
        self.message = message
        self.detail = detail or {}

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class IncompleteWriteError(RaftGraphError):
    """A write that may have been applied. `write(**retry_request)` applies nothing twice."""

    retry_request: messages.WriteRequestInput
