"""gRPC channels with the client's credentials, and the conversion of their errors."""

import logging
import os
import re
from collections import Counter
from pathlib import Path
from typing import Any, TypedDict

import grpc
from google.protobuf import message_factory

from raftgraph import _schema
from raftgraph._decoding import decode_error
from raftgraph._errors import RaftGraphError

_ErrorDetail = _schema.get_message_class("ErrorDetail")
_MAX_RESPONSE_BYTES = 2**31 - 1
_CHANNEL_OPTIONS = [
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.max_receive_message_length", _MAX_RESPONSE_BYTES),
    # Otherwise a new channel would share the connection of the failed one that it replaces.
    ("grpc.use_local_subchannel_pool", 1),
]


class ClientOptions(TypedDict, total=False):
    timeout_ms: int
    """The time for all attempts of a request that has no `timeout_ms`. Default: 10,000."""
    trusted_certificates: str | os.PathLike[str] | None
    """Enables TLS, with this PEM file of certificate authorities."""
    credentials: grpc.ChannelCredentials | None
    """Any other transport security."""
    token: str | None
    """The bearer token."""


class TransportError(RaftGraphError):
    """A call that ended without an answer of the node."""


class Channels:
    """Opens a connection for each stream, and pools those of unary calls until one fails."""

    def __init__(self, options: ClientOptions) -> None:
        logging.getLogger("asyncio").addFilter(_is_relevant_record)
        self._credentials = options.get("credentials")
        if (path := options.get("trusted_certificates")) is not None:
            if self._credentials:
                raise ValueError("trusted_certificates and credentials cannot both be set")
            self._credentials = grpc.ssl_channel_credentials(Path(path).read_bytes())
        token = options.get("token")
        if token is not None and not re.fullmatch("[!-~]+", token):
            raise ValueError("token must be printable ASCII without white space")
        self._metadata = [("raftgraph-max-response-bytes", str(_MAX_RESPONSE_BYTES))]
        if token:
            self._metadata.append(("authorization", f"Bearer {token}"))
        self._cluster_id: int | None = None
        self.plan_id = 0
        """The id of the last known recovery plan, or 0."""
        self.fenced_addresses: set[str] = set()
        self._pool: dict[str, grpc.aio.Channel] = {}
        self._call_counts: Counter[grpc.aio.Channel] = Counter()

    def bind_to_cluster(self, cluster_id: int) -> None:
        """Restricts all later calls to the cluster of the first `cluster_id`."""
        if self._cluster_id is None:
            self._cluster_id = cluster_id
            self._metadata.append(("raftgraph-cluster-id", str(cluster_id)))
        elif cluster_id != self._cluster_id:
            raise RaftGraphError("UNAVAILABLE", "the node belongs to another cluster")

    def follow_plan(self, cluster_map: Any) -> bool:
        """Restricts all later calls to the last recovery plan of `cluster_map` and its successors.

        Returns whether that plan is new.
        """
        plans = cluster_map.recovery_plans
        if self.plan_id and all(plan.id != self.plan_id for plan in plans):
            raise RaftGraphError("UNAVAILABLE", "admin force-leader has fenced the node")
        if not plans or plans[-1].id == self.plan_id:
            return False
        self.plan_id = plans[-1].id
        self.fenced_addresses = {
            node.grpc_address for node in cluster_map.nodes if node.id not in plans[-1].members
        }
        return True

    def open_channel(self, address: str) -> grpc.aio.Channel:
        target = f"dns:///{address}"
        if self._credentials:
            return grpc.aio.secure_channel(target, self._credentials, _CHANNEL_OPTIONS)
        return grpc.aio.insecure_channel(target, _CHANNEL_OPTIONS)

    def start_call(
        self,
        channel: grpc.aio.Channel,
        method_name: str,
        *request: Any,
        response_class: Any = None,
        deadline_time_ms: int = 0,
        **options: Any,
    ) -> Any:
        """Starts a unary call with `request`, or a bidirectional stream without."""
        method = _schema.METHODS[method_name]
        create_stub = channel.unary_unary if request else channel.stream_stream
        stub = create_stub(
            f"/{_schema.PACKAGE}.{method_name}",
            message_factory.GetMessageClass(method.input_type).SerializeToString,
            (response_class or message_factory.GetMessageClass(method.output_type)).FromString,
        )
        metadata = list(self._metadata)
        if self.plan_id:
            metadata.append(("raftgraph-plan-id", str(self.plan_id)))
        if deadline_time_ms:
            metadata.append(("raftgraph-deadline-time-ms", str(deadline_time_ms)))
        return stub(*request, metadata=tuple(metadata), **options)

    async def call_unary(
        self, address: str, method_name: str, request: Any, timeout_s: float, **options: Any
    ) -> Any:
        """Makes one attempt."""
        if address not in self._pool:
            self._pool[address] = self.open_channel(address)
        channel = self._pool[address]
        self._call_counts[channel] += 1
        has_answered = False
        try:
            response = await self.start_call(
                channel, method_name, request, timeout=timeout_s, **options
            )
            has_answered = True
            return response
        except grpc.aio.AioRpcError as failure:
            error = convert_failure(failure, address)
            has_answered = not isinstance(error, TransportError)
            raise error from None
        finally:
            if not has_answered and self._pool.get(address) is channel:
                del self._pool[address]
            self._call_counts[channel] -= 1
            if self._call_counts[channel] == 0 and self._pool.get(address) is not channel:
                del self._call_counts[channel]
                await channel.close()

    async def close(self) -> None:
        """Closes the idle channels. Each other one closes with its last call."""
        channels, self._pool = self._pool.values(), {}
        for channel in channels:
            if self._call_counts[channel] == 0:
                await channel.close()


def _is_relevant_record(record: logging.LogRecord) -> bool:
    """Drops two harmless errors of the completion queue that all event loops of grpcio share.

    It wakes the loops through one socket, so all but one get a BlockingIOError. A cancelled call
    completes later, which grpcio has no API to await, and its loop may have closed by then.
    """
    error = record.exc_info[1] if isinstance(record.exc_info, tuple) else None
    is_harmless = isinstance(error, BlockingIOError) or str(error) == "Event loop is closed"
    return not (is_harmless and "PollerCompletionQueue._handle_events" in record.getMessage())


def convert_failure(failure: grpc.aio.AioRpcError, address: str) -> RaftGraphError:
    for key, value in failure.trailing_metadata() or ():
        if key == "raftgraph-error-bin":
            return decode_error(_ErrorDetail.FromString(value))
    return TransportError("UNAVAILABLE", f"no answer from {address}: {failure.details()}")
