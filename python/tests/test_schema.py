import pytest

from raftgraph import RaftGraphError, put_vertex

VERTEX = ("typed_account", "a")
ACCOUNT = {"properties": {"risk": "integer"}, "indexes": ["risk"], "index_names": {}}
SCHEMA = {"vertices": {"typed_account": ACCOUNT}}


def write_risk(client, risk):
    client.write(mutations=[put_vertex(vertex=VERTEX, properties={"risk": risk})])


def test_traversal_index_has_the_form_of_a_schema_file(client):
    index = {
        "vertices": {"typed_account": ["risk"], "typed_card": []},
        "edges": {"typed_use": {"directions": ["out"], "properties": [], "whole_edges": True}},
    }
    client.apply_schema(schema={**SCHEMA, "traversal_index": index})
    assert client.get_schema()["schema"]["traversal_index"] == index
    client.apply_schema(schema={})


def test_schema_is_refused_with_examples_and_then_enforced(client):
    write_risk(client, "100")
    with pytest.raises(RaftGraphError, match="CONDITION_FAILED") as refusal:
        client.apply_schema(schema=SCHEMA)
    [violation] = refusal.value.detail["schema_violations"]
    assert violation["vertex"] == {"label": "typed_account", "key": "a"}

    write_risk(client, 100)
    version = client.apply_schema(schema=SCHEMA)["version"]

    expected_schema = {"strict": False, "edges": {}, **SCHEMA}
    assert client.get_schema() == {"schema": expected_schema, "version": version}
    with pytest.raises(RaftGraphError, match="declared as integer, but the value is a string"):
        write_risk(client, "100")

    page = client.scan_vertices(label="typed_account", filter={"property": "risk", "gt": 99.5})
    assert page["used_property_index"]
    assert [vertex["key"] for vertex in page["vertices"]] == ["a"]

    client.apply_schema(schema={})
    write_risk(client, "100")
