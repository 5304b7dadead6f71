import json
import re
from contextlib import closing
from http.client import HTTPConnection

import pytest
from local_cluster import ROOT_DIRECTORY

from raftgraph import put_edge, put_vertex

ACCOUNTS = [("account", f"account-{index}") for index in range(5)]
PARAMETERS = {
    r"\$window": '"from_ms": 1, "to_ms": 100',
    r"\$limit": '"limit": 500',
    r"\$threshold": '"edge_filter": {"property": "amount", "gt": 10}',
    r"\$blocked": '"vertex_filter": {"property": "isBlocked", "eq": true}',
    r"\$other_(\w+)": r'{"label": "\1", "key": "\1-4"}',
    r"\$(\w+)": r'{"label": "\1", "key": "\1-1"}',
}


@pytest.fixture(autouse=True)
def write_transfers(client):
    """Account i pays 100 * i + j at time j to each of the next two accounts j."""
    mutations = [put_vertex(vertex=ACCOUNTS[2], properties={"isBlocked": True})]
    for source in range(len(ACCOUNTS)):
        for target in range(source + 1, min(source + 3, len(ACCOUNTS))):
            ends = {"source": ACCOUNTS[source], "label": "transfer", "target": ACCOUNTS[target]}
            amount = {"amount": 100 * source + target}
            mutations.append(put_edge(**ends, timestamp_ms=target, properties=amount))
    client.write(mutations=mutations)


def remove_shard_reads(response):
    for result in response["results"]:
        [fields] = result.values()
        del fields["shards"]
    return response


def test_hop_range_groups_order_and_missing_start(client):
    response = client.traverse(
        start=[ACCOUNTS[0], ("account", "absent")],
        steps=[{"labels": ["transfer"], "max_hops": 2, "time_order": "RISING"}],
        result="AGGREGATES",
        aggregates={"sum": ["amount"], "group_by_neighbor": True},
        order_by=[{"field": "sum.amount", "descending": True}],
        result_limit=2,
    )
    groups = [(group["vertex"]["key"], group["sum"]["amount"]) for group in response["groups"]]
    assert groups == [("account-3", 103 + 203), ("account-4", 204)]
    assert response["result_count"] == 4
    assert response["missing_start"] == [{"label": "account", "key": "absent"}]


def test_groups_are_filtered_and_ordered_by_neighbor_edges(client):
    inflow = {"step": {"direction": "IN", "labels": ["transfer"]}, "sum": ["amount"]}
    response = client.traverse(
        start=[ACCOUNTS[0], ACCOUNTS[1]],
        steps=[{"labels": ["transfer"]}],
        result="AGGREGATES",
        aggregates={"group_by_neighbor": True, "neighbor_edges": inflow},
        result_filter={"property": "neighbor_edges.count_edges", "gte": 2},
        order_by=[{"field": "neighbor_edges.sum.amount", "descending": True}],
    )
    assert [
        (group["vertex"]["key"], group["neighbor_edges"]["sum"]) for group in response["groups"]
    ] == [("account-3", {"amount": 103 + 203}), ("account-2", {"amount": 2 + 102})]


def test_finbench_reads_take_and_return_the_json_of_the_http_api(cluster, client):
    text = (ROOT_DIRECTORY / "testing/src/test/resources/finbench-reads.json.template").read_text()
    for pattern, replacement in PARAMETERS.items():
        text = re.sub(pattern, replacement, text)
    reads_by_name = json.loads(text)
    assert len(reads_by_name) == 18
    with closing(HTTPConnection(cluster.nodes[1]["http_address"])) as connection:
        for name, reads in reads_by_name.items():
            connection.request("POST", "/v1/multi_read", json.dumps({"reads": reads}))
            expected = remove_shard_reads(json.load(connection.getresponse()))
            assert remove_shard_reads(client.multi_read(reads=reads)) == expected, name
