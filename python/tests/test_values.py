from decimal import Decimal

import pytest

from raftgraph import Client, RaftGraphError, _schema, put_vertex
from raftgraph._decoding import decode_message
from raftgraph._encoding import encode_message
from raftgraph._retries import RetryState


def create_write(**properties):
    return {"mutations": [put_vertex(vertex=("a", "b"), properties=properties)]}


@pytest.mark.parametrize(
    ("method", "fields", "expected_message"),
    [
        ("Traverse", {"steps": [{}, {"label": "x"}]}, "steps[1].label is not a field of Step"),
        ("Traverse", {"steps": [{"labels": "paid"}]}, "steps[0].labels must be a list"),
        ("Traverse", {"steps": [{"limit": -1}]}, "steps[0].limit must be from 0 to 4294967295"),
        ("Traverse", {"steps": [{"from_ms": 1.5}]}, "steps[0].from_ms must be an int"),
        ("Traverse", {"start": ("ab", "cd")}, "start[0] must be a (label, key) tuple"),
        ("Traverse", {"result": "edges"}, "result must be one of VERTICES, EDGES"),
        ("Get", {"vertex": ("account", 7)}, "vertex must be a (label, key) tuple"),
        ("ScanVertices", {"filter": {"in": [1], "in_": [2]}}, "filter.in_ is set twice"),
        ("Write", create_write(x=2**63), "put_vertex.properties.x must be from"),
        ("Write", create_write(x=Decimal("0.1")), "but has the type Decimal"),
        ("Write", create_write(x=[1, None]), "properties.x[1] must be a str, int"),
        ("Write", create_write(x="\ud800"), "must not contain a surrogate"),
        (
            "Write",
            {"mutations": [{"put_vertex": {}, "delete_vertex": {}}]},
            "mutations[0] must have only one of put_vertex, delete_vertex",
        ),
    ],
)
def test_invalid_value_is_refused_with_its_path(method, fields, expected_message):
    with pytest.raises(RaftGraphError, match="INVALID_ARGUMENT") as failure:
        encode_message(_schema.METHODS[f"GraphService/{method}"].input_type, fields)
    assert expected_message in failure.value.message


@pytest.mark.parametrize("method_name", _schema.METHODS)
def test_every_request_converts_in_both_directions(method_name):
    descriptor = _schema.METHODS[method_name].input_type
    empty_request = encode_message(descriptor, {})
    assert encode_message(descriptor, decode_message(empty_request)) == empty_request


@pytest.mark.parametrize(
    ("address", "options", "expected_message"),
    [
        ("no-port", {}, "HOST:PORT"),
        ("127.0.0.1:1", {"timeout": 5}, "timeout is not an option"),
        ("127.0.0.1:1", {"timeout_ms": 0}, "timeout_ms must be from 1"),
        ("127.0.0.1:1", {"token": "secret\n"}, "without white space"),
    ],
)
def test_invalid_client_option_is_refused(address, options, expected_message):
    with pytest.raises((TypeError, ValueError), match=expected_message):
        Client(address, **options)


@pytest.mark.parametrize(
    ("codes", "expected_code"),
    [
        (["NO_QUORUM", "OVERLOADED"], "OVERLOADED"),
        (["NO_QUORUM", "UNAVAILABLE"], "NO_QUORUM"),
        (["OUTCOME_UNKNOWN", "NO_QUORUM"], "OUTCOME_UNKNOWN"),
        (["OUTCOME_UNKNOWN", "STORAGE_FULL"], "OUTCOME_UNKNOWN"),
        (["OUTCOME_UNKNOWN", "CONDITION_FAILED"], "CONDITION_FAILED"),
        (["OUTCOME_UNKNOWN", "FENCED"], "FENCED"),
        (["PARTIALLY_APPLIED", "NO_QUORUM"], "PARTIALLY_APPLIED"),
        (["PARTIALLY_APPLIED", "OUTCOME_UNKNOWN"], "OUTCOME_UNKNOWN"),
    ],
)
def test_final_error_never_denies_a_possible_effect(codes, expected_code):
    retries = RetryState()
    for code in codes:
        results = [{}, {"error_code": "NO_QUORUM"}] if code == "PARTIALLY_APPLIED" else []
        retries.record_failure(RaftGraphError(code, "scripted", {"results": results}))
    assert retries.get_final_error().code == expected_code
