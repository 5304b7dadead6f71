"""A write reaches only the cluster and key that it names, and its error covers all attempts."""

import subprocess

import pytest
from local_cluster import run_cluster, run_command

from raftgraph import Client, RaftGraphError, put_vertex
from raftgraph._retries import RetryState


def parse_failure(text):
    """One word is an error code; several are the results of a partial write."""
    if " " not in text:
        return RaftGraphError(text, "scripted")
    results = [
        {"outcome": word, "shard": 0, "version": 0}
        if word == "CREATED"
        else {"outcome": "FAILED", "shard": 0, "version": 0, "error_code": word}
        for word in text.split()
    ]
    return RaftGraphError("PARTIALLY_APPLIED", "scripted", {"results": results})


@pytest.mark.parametrize(
    ("attempts", "expected"),
    [
        (["CREATED NO_QUORUM", "NO_QUORUM CREATED"], "OUTCOME_UNKNOWN"),
        (["CREATED NO_QUORUM", "OUTCOME_UNKNOWN", "STORAGE_FULL"], "CREATED OUTCOME_UNKNOWN"),
        (["OUTCOME_UNKNOWN", "CREATED STORAGE_FULL"], "CREATED OUTCOME_UNKNOWN"),
    ],
)
def test_attempts_are_merged_per_mutation(attempts, expected):
    retries = RetryState()
    for attempt in attempts:
        retries.record_failure(parse_failure(attempt))
    error, expected_error = retries.get_final_error(), parse_failure(expected)
    assert error.code == "OUTCOME_UNKNOWN"
    assert error.detail.get("results") == expected_error.detail.get("results")


def test_client_does_not_write_to_another_cluster_at_its_address(tmp_path):
    write = [put_vertex(vertex=("account", "a1"))]
    with run_cluster(tmp_path / "first", "--nodes=1", "--replicas=1") as first:
        client = Client(first.get_addresses(), timeout_ms=3000)
        client.write(mutations=write)
    base_port = first.base_port
    with (
        client,
        run_cluster(
            tmp_path / "second", "--nodes=1", "--replicas=1", base_port=base_port
        ) as second,
    ):
        assert second.get_addresses() == first.get_addresses()
        with pytest.raises(RaftGraphError, match="another cluster"):
            client.write(mutations=write)
        with Client(second.get_addresses()) as second_client:
            assert not second_client.get(vertex=("account", "a1"))["found"]


def test_add_node_refuses_a_node_of_another_cluster(cluster, tmp_path, capfd):
    with run_cluster(tmp_path, "--nodes=1", "--replicas=1") as other:
        address = f"--address={cluster.get_addresses()}"
        with pytest.raises(subprocess.CalledProcessError):
            run_command("admin", "add-node", address, other.get_addresses())
    assert "belongs to another cluster" in capfd.readouterr().err


def test_cli_keeps_a_key_under_a_locale_that_is_not_installed(cluster, client, monkeypatch):
    monkeypatch.setenv("LC_ALL", "xx_XX.UTF-8")
    run_command("write", f"--address={cluster.get_addresses()}", "--vertex=locale:Jos\u00e9")
    assert client.get(vertex=("locale", "Jos\u00e9"))["found"]
