"""Usage: undo_job.py PRINCIPAL [--recreate] < CHANGES. Prints the requests that undo its writes.

CHANGES is the output of `raftgraph stream` for all shards, from before the first of those writes.
--recreate also restores deleted elements. No change shows a later erasure of those, so repeat the
erasures afterwards.
"""

import json
import sys
from typing import Any

Json = dict[str, Any]

# A put of an edge creates its endpoints, and a delete of a vertex would take its edges.
MUTATION_ORDER = ["put_vertex", "put_edge", "delete_edge", "delete_vertex"]


def get_identity(change: Json) -> Json:
    if "vertex" in change:
        return {"vertex": change["vertex"]}
    return {name: change["edge"][name] for name in ("source", "label", "target", "key")}


def invert_changes(first: Json, last: Json) -> Json | None:
    """Returns the mutation that restores the state before `first`, unless `last` is outdated."""
    kind = "vertex" if "vertex" in first else "edge"
    exists = last["after"] is not None
    version = last.get("version", last["sequence"]) if exists else 0
    fields = {**get_identity(first), "expected_version": version}
    if first["before"] is None:
        if kind == "vertex":
            fields["if_no_edges"] = True
        return {f"delete_{kind}": fields} if exists else None
    if kind == "edge":
        fields["timestamp_ms"] = first.get("before_timestamp_ms", first["edge"]["timestamp_ms"])
    return {f"put_{kind}": {**fields, "properties": first["before"], "replace": True}}


def list_mutations(principal: str, recreates: bool) -> list[Json]:
    changes_by_element: dict[str, list[Json]] = {}
    deleted_vertices = set()
    for change in map(json.loads, sys.stdin):
        if change["type"] != "change" or change["operation"].endswith("IN_EDGE"):
            continue
        element = json.dumps(get_identity(change))
        is_undoable = change.get("principal") == principal and change["cause"] != "ERASURE"
        if is_undoable or element in changes_by_element:
            changes_by_element.setdefault(element, []).append(change | {"undoable": is_undoable})
        if change["operation"] == "DELETE_VERTEX" and not is_undoable:
            deleted_vertices.add(element)

    mutations = []
    for element, changes in changes_by_element.items():
        edge = changes[0].get("edge")
        endpoints = [json.dumps({"vertex": edge[end]}) for end in ("source", "target") if edge]
        recreates_endpoint = changes[-1]["after"] is None and deleted_vertices & set(endpoints)
        if recreates_endpoint or not all(change["undoable"] for change in changes):
            print(f"skipped, because of an erasure or another writer: {element}", file=sys.stderr)
        elif changes[0]["before"] is not None and changes[-1]["after"] is None and not recreates:
            print(f"skipped, because it is deleted; see --recreate: {element}", file=sys.stderr)
        elif mutation := invert_changes(changes[0], changes[-1]):
            mutations.append(mutation)
    return sorted(mutations, key=lambda mutation: MUTATION_ORDER.index(next(iter(mutation))))


if len(sys.argv) < 2 or sys.argv[2:] not in ([], ["--recreate"]):
    sys.exit(__doc__)
for mutation in list_mutations(sys.argv[1], recreates=len(sys.argv) == 3):
    options = {"allow_small_timestamps": True, "allow_large_timestamps": True}
    print(json.dumps({"mutations": [mutation], **options}))
