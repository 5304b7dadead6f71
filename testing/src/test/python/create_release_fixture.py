#!/usr/bin/env python3
"""Writes the archive that ReleasedDataIT opens, using the launcher of a released build.

Usage: create_release_fixture.py RELEASE/bin/raftgraph OUTPUT.zip
"""

import hashlib
import json
import os
import random
import shutil
import signal
import string
import subprocess
import sys
import tempfile
import time
import urllib.request
import uuid
import zipfile
from pathlib import Path

BASE_PORT = 11790
SHARD_COUNT = 2
ROOT_TOKEN = "root-token-of-the-release-fixture"
CENTURY = "36500d"
SETTINGS = {
    "security.root_token_hash": hashlib.sha256(ROOT_TOKEN.encode()).hexdigest(),
    "node.event_loops": "1",
    "wal.file.size": "512KiB",
    "log.segment.size": "16KiB",
    "checkpoint.log.size": "32KiB",
    # Tokens and outcomes must still be valid when the test runs.
    "log.retention.time": CENTURY,
    "write.deduplication.window": CENTURY,
    "stream.snapshot.lease": CENTURY,
    "stream.snapshot.time.max": CENTURY,
    "security.allow_unconfirmed_recovery": "true",
    "index.checkpoint.interval": "2s",
}
SCHEMA = {
    "vertices": {"account": {"properties": {"risk": "double", "phase": "string"}, "indexes": ["phase"]}},
    "edges": {"paid": {"properties": {"amount": "integer"}, "window_aggregates": ["amount"]}},
    "traversal_index": {
        "vertices": {"account": ["risk"]},
        "edges": {"paid": {"directions": ["out", "in"], "properties": ["amount"], "whole_edges": True}},
    },
}
ENVIRONMENT = os.environ | {"RAFTGRAPH_TOKEN": ROOT_TOKEN, "RAFTGRAPH_ADDRESS": f"127.0.0.1:{BASE_PORT}"}
# An import's progress is valid only for the same path and modification time.
IMPORT_FILE = Path("/tmp/raftgraph-release-fixture.csv")
IMPORT_MODIFICATION_TIME_S = 1_700_000_000
IMPORT_ROW_COUNT = 300_000
EDGE_IMPORT_ROW_COUNT = 120

launcher, output_file = sys.argv[1:]
generator = random.Random(1)


def run_command(*arguments):
    return subprocess.check_output([launcher, *arguments], env=ENVIRONMENT, text=True)


def send_request(path, body=None):
    request = urllib.request.Request(
        f"http://127.0.0.1:{BASE_PORT + 1}/v1/{path}",
        None if body is None else json.dumps(body).encode(),
        {"Authorization": f"Bearer {ROOT_TOKEN}"},
    )
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        return response.read().decode()


def call_method(method, body):
    return json.loads(send_request(method, body))


def record_call(method, body, *fields):
    response = call_method(method, body)
    return {"method": method, "request": body, "response": {name: response[name] for name in fields}}


def read_stream(shard, parameter):
    lines = send_request(f"shards/{shard}/changes?follow=false&{parameter}").splitlines()
    return [json.loads(line) for line in lines]


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("the condition did not hold within 60 s")
        time.sleep(0.01)


def create_key(number):
    """Returns a random key in one of the formats that the store packs differently."""
    random_uuid = str(uuid.UUID(int=generator.getrandbits(128), version=4))
    keys = [
        random_uuid,
        "pi_" + "".join(generator.choices(string.ascii_letters + string.digits, k=24)),
        f"{generator.getrandbits(64):016x}",
        random_uuid.upper(),
        f"user{number}@example.com",
        f"ключ-{number}",
        "order:" + random_uuid,
        str(generator.getrandbits(60)),
        "k" * 62 + str(number),
    ]
    return keys[number % len(keys)]


HUB = {"label": "merchant", "key": create_key(0)}
ACCOUNTS = [{"label": "account", "key": create_key(number)} for number in range(20)]


def create_edge(number, label="paid"):
    return {
        "source": generator.choice(ACCOUNTS),
        "label": label,
        "target": HUB if number % 4 else generator.choice(ACCOUNTS),
        "key": create_key(number),
        "timestamp_ms": 1_700_000_000_000 + number // 5,
        "properties": {"amount": generator.randrange(100_000), "currency": "EUR"},
    }


def write_mutations(mutations):
    return call_method("write", {"mutations": mutations, "timeout_ms": 30_000})


def write_phase(name, first_number, edge_count, expected):
    """Writes compressed, packed and plain entries, and one request with the id `name`."""
    edges = [create_edge(first_number + index) for index in range(edge_count)]
    for batch in (edges[:-10], edges[-10:-1], edges[-1:]):
        write_mutations([{"put_edge": edge} for edge in batch])
    deleted_id = {field: edges[0][field] for field in ("source", "label", "target", "key")}
    properties = {"risk": 0.5, "is_open": True, "tags": ["a", 1], "phase": name}
    request = {
        "request_id": name,
        "mutations": [
            {"put_vertex": {"vertex": account, "properties": properties, "increments": {"count": 1}}}
            for account in ACCOUNTS[:6]
        ]
        + [{"delete_edge": deleted_id}],
    }
    response = call_method("write", request)
    expected["bookmarks"].append(response["bookmark"])
    expected["retries"].append(
        {
            "method": "write",
            "request": request,
            "response": {"duplicate": True, "results": response["results"]},
        }
    )


def create_group(tokens):
    member = {"group": "audit", "member_id": "first"}
    for assignment in call_method("join_group", member | {"from": "EARLIEST"})["assignments"]:
        read_stream(assignment["shard"], f"group=audit&epoch={assignment['epoch']}")
        call_method("acknowledge", assignment | {"group": "audit", "token": tokens[assignment["shard"]]})
    call_method("leave_group", member)


def interrupt_edge_import(directory):
    """Kills an import of keyless edges. Each row has equal ones before and after the interruption."""
    rows = [f"payer,payee-{number % 4},{number % 3}.50\n" for number in range(EDGE_IMPORT_ROW_COUNT)]
    IMPORT_FILE.write_text("from,to,amount\n" + "".join(rows))
    os.utime(IMPORT_FILE, (IMPORT_MODIFICATION_TIME_S, IMPORT_MODIFICATION_TIME_S))
    progress_file = directory / "edge-import.progress.json"
    arguments = ["import", "--edges", str(IMPORT_FILE), "--label=wired", "--source=payer:from", "--target=payee:to"]
    command = [launcher, *arguments, "--rate=10", f"--progress-file={progress_file}"]
    with subprocess.Popen(command, env=ENVIRONMENT) as process:
        wait_until(lambda: progress_file.exists() and json.loads(progress_file.read_text())["totals"]["created_count"])
        # Some rows are stored but not in the progress file.
        time.sleep(2)
        process.kill()
    shutil.move(IMPORT_FILE, directory / "edge-import.csv")
    return {
        "arguments": arguments,
        "modification_time_s": IMPORT_MODIFICATION_TIME_S,
        "row_count": EDGE_IMPORT_ROW_COUNT,
    }


def interrupt_import(directory):
    """Leaves the input and the progress file of a killed import in `directory`."""
    IMPORT_FILE.write_text("id\n" + "first\n" * (IMPORT_ROW_COUNT - 1) + "last\n")
    os.utime(IMPORT_FILE, (IMPORT_MODIFICATION_TIME_S, IMPORT_MODIFICATION_TIME_S))
    progress_file = directory / "import.progress.json"
    arguments = ["import", "--vertices", str(IMPORT_FILE), "--label=imported", "--key=id"]
    with subprocess.Popen([launcher, *arguments, f"--progress-file={progress_file}"], env=ENVIRONMENT) as process:
        wait_until(lambda: call_method("get", {"vertex": {"label": "imported", "key": "first"}})["found"])
        # Progress is saved every five seconds.
        process.send_signal(signal.SIGSTOP)
        time.sleep(5)
        process.send_signal(signal.SIGCONT)
        wait_until(lambda: json.loads(progress_file.read_text())["totals"]["created_count"])
        process.kill()
    shutil.move(IMPORT_FILE, directory / "import.csv")
    return {"arguments": arguments, "modification_time_s": IMPORT_MODIFICATION_TIME_S, "row_count": IMPORT_ROW_COUNT}


def pin_snapshot(shard):
    """Returns a token in the middle of a snapshot, and the rows after it."""
    rows = [line for line in read_stream(shard, "from=snapshot") if line["type"] == "snapshot_row"]
    middle_index = len(rows) // 2
    return {"shard": shard, "token": rows[middle_index]["token"], "rows": rows[middle_index + 1 :]}


def create_snapshot_group():
    """Leaves a group in the middle of each shard's snapshot, and returns the rows that it has not acknowledged."""
    member = {"group": "bootstrap", "member_id": "first"}
    remaining_rows = {}
    for assignment in call_method("join_group", member | {"from": "SNAPSHOT"})["assignments"]:
        lines = read_stream(assignment["shard"], f"group=bootstrap&epoch={assignment['epoch']}")
        rows = [line for line in lines if line["type"] == "snapshot_row"]
        middle_index = len(rows) // 3
        call_method("acknowledge", assignment | {"group": "bootstrap", "token": rows[middle_index]["token"]})
        remaining_rows[assignment["shard"]] = rows[middle_index + 1 :]
    call_method("leave_group", member)
    return [remaining_rows[shard] for shard in range(SHARD_COUNT)]


def read_changes(shard, parameter):
    return [line for line in read_stream(shard, parameter) if line["type"] == "change"]


def is_verified():
    return subprocess.run([launcher, "verify"], env=ENVIRONMENT, capture_output=True).returncode == 0


def override_shard(directory):
    """Overrides all groups on a node that missed some edges, and waits until the emptied nodes have returned."""
    cluster_file = directory / "cluster.json"
    edges = [create_edge(900 + number, "repaired") for number in range(32)]
    write_mutations([{"put_edge": edge} for edge in edges[:16]])
    # A node stores its clock every 10 s. Without a stored time, TTLs pause for 10 minutes after the restart.
    time.sleep(12)
    kill_nodes(cluster_file, [3])
    write_mutations([{"put_edge": edge} for edge in edges[16:]])
    kill_nodes(cluster_file, [1, 2])
    run_command("cluster", "start", f"--dir={directory}", "--node=3")
    survivor_address = f"--address=127.0.0.1:{BASE_PORT + 6}"
    run_command("admin", "force-leader", survivor_address, "--accept-data-loss")
    for node_id in (1, 2):
        shutil.rmtree(directory / f"node-{node_id}/data")
    run_command("cluster", "start", f"--dir={directory}")
    # The override has suspended the retention.
    run_command("admin", "retention", "--reset")
    wait_until(is_verified)
    wait_until(lambda: "No problems" in run_command("status"))


def apply_schema(directory):
    schema_file = directory / "schema.json"
    schema_file.write_text(json.dumps(SCHEMA))
    run_command("schema", "apply", str(schema_file))
    schema_file.unlink()


def start_archive(directory):
    """Archives the snapshots, so that all later writes become increments."""
    status_command = [launcher, "backup", "status", f"--dir={directory}", "--max-lag=1m"]
    with subprocess.Popen([launcher, "backup", f"--dir={directory}", "--follow"], env=ENVIRONMENT) as process:
        try:
            wait_until(lambda: subprocess.run(status_command, capture_output=True).returncode == 0)
        finally:
            process.terminate()


def run_stream_command(resume_file):
    return run_command(
        "stream", "--from=latest", "--no-follow", "--acknowledge-on-read", f"--resume-file={resume_file}"
    )


def kill_nodes(cluster_file, node_ids):
    for node in json.loads(cluster_file.read_text())["nodes"]:
        if node["id"] in node_ids:
            os.kill(node["pid"], signal.SIGKILL)


def write_history(directory, resume_file):
    """Fills the running cluster, and returns its responses."""
    expected = {"bookmarks": [], "retries": []}
    expected["reader_token"] = json.loads(
        run_command("admin", "token", "create", "reader", "--roles=read", "--format=json")
    )["token"]
    run_command("admin", "ttl", "set", "paid", CENTURY)
    run_command("admin", "ttl", "set", "session", "1s")
    write_mutations([{"put_edge": create_edge(number, "session")} for number in range(4)])
    sessions = {"start": ACCOUNTS, "steps": [{"labels": ["session"]}], "result": "EDGES"}
    wait_until(lambda: not call_method("traverse", sessions)["edges"])

    for number in range(3):
        write_phase(f"all-nodes-{number}", 100 * number, 70, expected)
    wait_until(lambda: len(list(directory.glob("**/*.snapshot"))) >= 3 * SHARD_COUNT)
    tokens = [read_stream(shard, "from=latest")[-1]["token"] for shard in range(SHARD_COUNT)]
    create_group(tokens)
    kill_nodes(directory / "cluster.json", [3])
    write_mutations([{"delete_vertex": {"vertex": ACCOUNTS.pop()}}])
    write_phase("two-nodes", 300, 70, expected)
    # The checkpoints after those bulk writes precede the last phase, which is too small for one.
    time.sleep(5)
    expected["snapshots"] = [pin_snapshot(shard) for shard in range(SHARD_COUNT)]
    expected["snapshot_group_rows"] = create_snapshot_group()
    run_stream_command(resume_file)
    time.sleep(5)
    write_phase("after-checkpoint", 400, 11, expected)

    expected["streams"] = [
        {"token": token, "changes": read_changes(shard, f"token={token}")} for shard, token in enumerate(tokens)
    ]
    resume_file_copy = shutil.copy(resume_file, directory / "resume-copy.json")
    lines = run_stream_command(resume_file_copy).splitlines()
    Path(resume_file_copy).unlink()
    expected["resume_file_changes"] = [line for line in map(json.loads, lines) if line["type"] == "change"]
    page = {"start": [HUB], "steps": [{"direction": "IN"}], "result": "EDGES", "page_size": 100}
    page["page_token"] = call_method("traverse", page)["next_page_token"]
    expected["page"] = record_call("traverse", page, "edges")
    expected["reads"] = [record_call("list_edge_ttls", {}, "ttls"), record_call("get_schema", {}, "schema")]
    indexed_read = {"start": [HUB], "steps": [{"direction": "IN", "labels": ["paid"]}], "result": "EDGES"}
    expected["indexed_read"] = record_call("traverse", indexed_read, "edges")
    for vertex in [HUB, *ACCOUNTS]:
        expected["reads"].append(record_call("get", {"vertex": vertex}, "found", "properties", "version"))
        edges = {"start": [vertex], "steps": [{"direction": "BOTH"}], "result": "EDGES"}
        expected["reads"].append(record_call("traverse", edges, "edges"))
    return expected


def start_cluster(directory):
    settings = [f"--set={key}={value}" for key, value in SETTINGS.items()]
    options = [f"--dir={directory}", f"--shards={SHARD_COUNT}", f"--base-port={BASE_PORT}"]
    run_command("cluster", "start", *options, *settings)


def copy_killed_cluster(running_directory, output_directory, node_ids):
    """Kills the running `node_ids`, so that the last entries are only in the WAL, and copies the cluster."""
    kill_nodes(running_directory / "cluster.json", node_ids)
    run_command("cluster", "stop", f"--dir={running_directory}")
    shutil.copytree(running_directory, output_directory)
    cluster_file = output_directory / "cluster.json"
    cluster = json.loads(cluster_file.read_text())
    cluster["detached"] = False
    cluster["jvm_options"] = ["-Xmx512m", "-XX:-AlwaysPreTouch", "-XX:TieredStopAtLevel=1", "-ea:io.raftgraph..."]
    for node in cluster["nodes"]:
        node.update(pid=0, data_directory=f"node-{node['id']}/data")
    cluster_file.write_text(json.dumps(cluster))
    # The next start assigns a free port.
    for config_file in output_directory.glob("node-*/*.yaml"):
        lines = config_file.read_text().splitlines(keepends=True)
        config_file.write_text("".join(line for line in lines if not line.startswith("bolt.")))


def create_overridden_cluster(running_directory, directory):
    """Writes a cluster whose override no checkpoint follows, so that a start applies the entries of its repair."""
    start_cluster(running_directory)
    try:
        override_shard(running_directory)
        write_mutations([{"put_edge": create_edge(number, "repaired")} for number in range(8)])
        edges = {"start": list(ACCOUNTS), "steps": [{"direction": "OUT"}], "result": "EDGES"}
        expected = {
            "read": record_call("traverse", edges, "edges"),
            "changes": [read_changes(shard, "from=earliest") for shard in range(SHARD_COUNT)],
        }
        copy_killed_cluster(running_directory, directory / "overridden-cluster", [1, 2, 3])
        return expected
    finally:
        run_command("cluster", "stop", f"--dir={running_directory}")


def create_fixture(running_directory, directory):
    cluster_option = f"--dir={running_directory}"
    directory.mkdir()
    expected = {"override": create_overridden_cluster(running_directory.with_name("overridden"), directory)}
    start_cluster(running_directory)
    try:
        override_shard(running_directory)
        expected["import"] = interrupt_import(directory)
        expected["edge_import"] = interrupt_edge_import(directory)
        apply_schema(running_directory)
        start_archive(directory / "archive")
        expected |= write_history(running_directory, directory / "resume.json")
        copy_killed_cluster(running_directory, directory / "cluster", [1, 2])

        # A backup starts a checkpoint, so it follows the copy.
        run_command("cluster", "start", cluster_option)
        expected["edge_count"] = json.loads(run_command("backup", f"--dir={directory / 'backup'}", "--format=json"))[
            "edge_count"
        ]
        run_command("backup", f"--dir={directory / 'archive'}")
        run_command("export", str(directory / "export.jsonl"))
        (directory / "expected.json").write_text(json.dumps(expected))
    finally:
        run_command("cluster", "stop", cluster_option)

    with zipfile.ZipFile(output_file, "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
        for file in sorted(directory.rglob("*")):
            if file.name != "server.log" and not file.name.endswith(".json.lock"):
                archive.write(file, file.relative_to(directory))


with tempfile.TemporaryDirectory() as temporary_directory:
    create_fixture(Path(temporary_directory, "running"), Path(temporary_directory, "archived"))
