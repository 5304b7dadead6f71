import json
import re
import sqlite3
import subprocess
import sys
from contextlib import closing

from local_cluster import ROOT_DIRECTORY, TIMEOUT_MS, run_cluster, wait_until, write_vertices

from raftgraph import Client, RaftGraphError, delete_vertex, put_vertex


def run_example(name, *arguments, input_text=""):
    command = [sys.executable, ROOT_DIRECTORY / "examples/python" / name, *arguments]
    return subprocess.check_output(command, input=input_text, text=True, timeout=TIMEOUT_MS / 1000)


def query_column(database_file, sql):
    with closing(sqlite3.connect(database_file)) as database:
        return sorted(row[0] for row in database.execute(sql))


def is_expired(client, shard, token):
    options = {"shards": [shard], "tokens": {shard: token}, "update_filter": True}
    try:
        list(client.start_consumer(follow=False, **options))
    except RaftGraphError as error:
        return error.code == "TOKEN_EXPIRED" and error.detail["earliest_token"]
    return False


def test_scoring_service_counts_a_repeated_transfer_once(cluster):
    first = {"id": "t1", "payer": "ann", "payee": "mule", "amount": 50_000}
    second = {"id": "t2", "payer": "bob", "payee": "mule", "amount": 10_000}
    lines = "\n".join(map(json.dumps, [first, second, second]))
    output = run_example("scoring_service.py", cluster.get_addresses(), input_text=lines)
    assert [json.loads(line)["score"] for line in output.splitlines()] == [6, 8, 8]


def test_search_index_recovers_from_an_expired_token_and_drops_deleted_vertices(tmp_path):
    database_file = tmp_path / "index.db"
    options = ["--nodes=1", "--set=log.retention.size=256KiB", "--set=log.segment.size=64KiB"]
    lease_ms = 15_000
    options.append(f"--set=stream.snapshot.lease={lease_ms}ms")
    with (
        run_cluster(tmp_path / "cluster", *options) as cluster,
        Client(cluster.get_addresses(), timeout_ms=TIMEOUT_MS) as client,
    ):

        def update_and_search_index():
            run_example("search_index.py", cluster.get_addresses(), database_file, "--no-follow")
            return query_column(database_file, "SELECT vertex FROM words WHERE word = 'café'")

        keys = write_vertices(client, "shop", range(3), name="Corner Café")
        assert len(update_and_search_index()) == 3
        client.write(mutations=[delete_vertex(vertex=("shop", keys[0]))])
        assert len(update_and_search_index()) == 2

        for index in range(8):
            write_vertices(client, "shop", [1], padding=" " * (50_000 + index))
        [result] = client.write(mutations=[delete_vertex(vertex=("shop", keys[1]))])["results"]
        shard = result["shard"]
        [token] = query_column(database_file, f"SELECT token FROM tokens WHERE shard = {shard}")
        # A snapshot holds the log for one lease, and then until the leader has deleted its pin.
        wait_until(lambda: is_expired(client, shard, token), timeout_ms=lease_ms + 5000)
        assert update_and_search_index() == [f"shop:{keys[2]}"]


def test_search_index_distinguishes_vertices_that_contain_its_separator(cluster, client, tmp_path):
    for vertex in ("bank", "account:1"), ("bank:account", "1"):
        client.write(mutations=[put_vertex(vertex=vertex, properties={"name": "separator"})])
    run_example("search_index.py", cluster.get_addresses(), tmp_path / "index.db", "--no-follow")
    query = "SELECT vertex FROM words WHERE word = 'separator'"
    assert len(query_column(tmp_path / "index.db", query)) == 2


def test_programs_of_the_reference_page_run(cluster, capsys):
    page = (ROOT_DIRECTORY / "docs/reference/python-client.md").read_text()
    program = "\n".join(re.findall(r"```python\n(.*?)```", page, re.DOTALL))
    exec(program.replace("127.0.0.1:7400", cluster.get_addresses()), {})
    assert capsys.readouterr().out.splitlines() == ["{'risk': 3}", "a2 1250", "[True, True]", "a2"]
