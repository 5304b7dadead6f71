"""Which reads go to the nodes of the traversal index, and to which of them."""

import math
import random
import time
from collections.abc import Callable
from typing import Any

_DIRECTIONS_BY_NUMBER = ({"out"}, {"in"}, {"out", "in"})
# The values of TraverseRequest.Result that return edges: EDGES, PATHS and SIMPLE_PATHS.
_EDGE_RESULTS = (1, 2, 5)
# The reads of one slice go to one node, so that they share messages.
_SLICE_S = 0.02
# A node's share grows over this time, in which its JVM compiles the read path.
_WARM_UP_S = 10.0
_MIN_SHARE = 0.01
# A routing table may be this much older than a node's own report.
_REPORT_VALIDITY_S = 1.0


class IndexRouter:
    """A node's own reports decide whether it is ready. A routing table can only add it, since a
    node that has just started lists no index node at all.
    """

    def __init__(self) -> None:
        self._edges_by_label: dict[str, tuple[set[str], bool]] = {}
        # The ready nodes, with the start of their warm-up.
        self._ready_times: dict[str, float] = {}
        self._unready_times: dict[str, float] = {}
        self._has_table = False
        self._slice_address = ""
        self._slice_end_time = 0.0

    def record_table(self, table: Any) -> None:
        if table.HasField("traversal_index"):
            self._edges_by_label = {
                label: (set(edges.directions), edges.whole_edges)
                for label, edges in table.traversal_index.edges.items()
            }
        now = time.monotonic()
        for node in table.cluster_map.nodes:
            unready_time = self._unready_times.get(node.grpc_address, -math.inf)
            if node.id in table.ready_index_nodes and now - unready_time > _REPORT_VALIDITY_S:
                start_time = now if self._has_table else -math.inf
                self._ready_times.setdefault(node.grpc_address, start_time)
        self._has_table = True

    def record_report(self, address: str, is_ready: bool) -> None:
        """Records `index_ready` of a BatchResponse."""
        if is_ready:
            self._ready_times.setdefault(address, time.monotonic())
        else:
            self._ready_times.pop(address, None)
            self._unready_times[address] = time.monotonic()

    def covers(self, kind: str | None, request: Any) -> bool:
        """Predicts whether a ready index answers a read, or at least half of a `multi_read`.

        A wrong prediction only costs time, because every node answers every read.
        """
        if not self._ready_times:
            return False
        if kind == "multi_read":
            kinds = [(read.WhichOneof("request"), read) for read in request.reads]
            if not all(name for name, _ in kinds):
                return False
            count = sum(self.covers(name, getattr(read, name)) for name, read in kinds)
            return 2 * count >= len(kinds)
        if kind == "traverse":
            return (
                bool(request.steps)
                and all(self._covers_step(step, False) for step in request.steps)
                and (
                    request.result not in _EDGE_RESULTS
                    or self._covers_step(request.steps[-1], True)
                )
            )
        if kind in ("find_paths", "subgraph"):
            return self._covers_step(request.step, kind == "subgraph")
        return False

    def select_address(self, get_rank: Callable[[str], int | None]) -> str | None:
        """Returns a ready node of the lowest rank. `get_rank` returns None for an unusable one."""
        now = time.monotonic()
        if (
            now < self._slice_end_time
            and self._slice_address in self._ready_times
            and get_rank(self._slice_address) == 0
        ):
            return self._slice_address
        ranks = {
            address: rank
            for address in self._ready_times
            if (rank := get_rank(address)) is not None
        }
        if not ranks:
            return None
        addresses = [address for address, rank in ranks.items() if rank == min(ranks.values())]
        shares = [
            max(_MIN_SHARE, min(1, (now - self._ready_times[address]) / _WARM_UP_S) ** 2)
            for address in addresses
        ]
        [self._slice_address] = random.choices(addresses, shares)
        self._slice_end_time = now + _SLICE_S
        return self._slice_address

    def _covers_step(self, step: Any, returns_edges: bool) -> bool:
        if not (step.labels and 0 <= step.direction < len(_DIRECTIONS_BY_NUMBER)):
            return False
        for label in step.labels:
            directions, has_whole_edges = self._edges_by_label.get(label, (set(), False))
            if not _DIRECTIONS_BY_NUMBER[step.direction] <= directions or (
                returns_edges and not has_whole_edges
            ):
                return False
        return True
