"""The client of raftgraph. Requests and responses are dicts, typed in `raftgraph.messages`."""

from raftgraph._async_client import AsyncClient, AsyncConsumer
from raftgraph._blocking_client import Client, Consumer
from raftgraph._channels import ClientOptions
from raftgraph._delivery import Batch
from raftgraph._errors import IncompleteWriteError, RaftGraphError
from raftgraph._subscription import ConsumerOptions
from raftgraph.messages import delete_edge, delete_edges, delete_vertex, put_edge, put_vertex

__all__ = [
    "AsyncClient",
    "AsyncConsumer",
    "Batch",
    "Client",
    "ClientOptions",
    "Consumer",
    "ConsumerOptions",
    "IncompleteWriteError",
    "RaftGraphError",
    "delete_edge",
    "delete_edges",
    "delete_vertex",
    "put_edge",
    "put_vertex",
]
