"""Real node processes on loopback, and helpers of the tests."""

import hashlib
import json
import os
import shlex
import signal
import socket
import subprocess
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

from raftgraph import put_vertex

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
SHARD_COUNT = 4
TIMEOUT_MS = 60_000

_COMMAND = shlex.split(os.getenv("RAFTGRAPH_COMMAND", "")) or [ROOT_DIRECTORY / "bin/raftgraph"]
_JVM_OPTIONS = ["-Xmx512m", "-XX:-UseZGC", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
_PORT_COUNT = 9


class LocalCluster:
    def __init__(self, directory, base_port):
        self.base_port = base_port
        self.directory = directory
        self.nodes = {}

    def start_nodes(self, *options):
        output = run_command(
            "cluster", "start", f"--dir={self.directory}", "--format=json", *options
        )
        self.nodes = {node["id"]: node for node in json.loads(output)["nodes"]}

    def get_addresses(self):
        return ",".join(node["grpc_address"] for node in self.nodes.values())

    @contextmanager
    def interrupt_nodes(self, signal_number, *node_ids):
        """Kills or pauses the nodes until the end of the block."""
        self._send_signal(signal_number, node_ids)
        try:
            yield
        finally:
            if signal_number == signal.SIGSTOP:
                self._send_signal(signal.SIGCONT, node_ids)
            self.start_nodes()

    def _send_signal(self, signal_number, node_ids):
        for node_id in node_ids:
            os.kill(self.nodes[node_id]["pid"], signal_number)


@contextmanager
def run_cluster(directory, *options, base_port=None, shard_count=SHARD_COUNT):
    cluster = LocalCluster(directory, base_port or _find_base_port())
    try:
        cluster.start_nodes(
            f"--shards={shard_count}",
            f"--base-port={cluster.base_port}",
            "--set=node.event_loops=1",
            *(f"--jvm-option={option}" for option in _JVM_OPTIONS),
            *options,
        )
        yield cluster
    finally:
        if (directory / "cluster.json").exists():
            run_command("cluster", "stop", f"--dir={directory}")


@contextmanager
def run_secured_cluster(directory):
    """Yields one node and its root token. The certificates are in `directory`/secrets."""
    secrets = directory / "secrets"
    run_command("admin", "certificates", f"--dir={secrets}", "--host=127.0.0.1")
    root_token = (secrets / "root.token").read_text().strip()
    with run_cluster(
        directory / "cluster",
        "--nodes=1",
        f"--ca-certificate={secrets}/ca.pem",
        f"--token-file={secrets}/root.token",
        f"--set=security.ca_certificate={secrets}/ca.pem",
        f"--set=security.certificate={secrets}/127.0.0.1.pem",
        f"--set=security.private_key={secrets}/127.0.0.1.key",
        f"--set=security.root_token_hash={hashlib.sha256(root_token.encode()).hexdigest()}",
    ) as cluster:
        yield cluster, root_token


def run_shell(script, directory, *options):
    """Runs `script`, whose calls of raftgraph get `options`."""
    function = f'raftgraph() {{ {shlex.join(map(str, _COMMAND))} "$@" {shlex.join(options)}; }}'
    subprocess.run(["bash", "-c", f"{function}\n{script}"], cwd=directory, check=False)


def run_command(*arguments):
    return subprocess.check_output([*_COMMAND, *arguments], text=True, cwd=ROOT_DIRECTORY)


def start_command(*arguments, output):
    return subprocess.Popen([*_COMMAND, *arguments], stdout=output)


def wait_until(condition, timeout_ms=TIMEOUT_MS):
    deadline = time.monotonic() + timeout_ms / 1000
    while not condition():
        assert time.monotonic() < deadline, f"the condition did not hold within {timeout_ms=}"
        time.sleep(0.02)


def write_vertices(client, label, indexes, **properties):
    """Returns the keys."""
    keys = [f"k{index:04}" for index in indexes]
    client.write(mutations=[put_vertex(vertex=(label, key), properties=properties) for key in keys])
    return keys


def list_keys(batches):
    return sorted(item["vertex"]["key"] for batch in batches for item in batch.changes + batch.rows)


def read_batches(consumer, event_count):
    batches = []
    deadline = time.monotonic() + TIMEOUT_MS / 1000
    while event_count > 0:
        assert time.monotonic() < deadline, f"{event_count} events are missing"
        batches.append(next(consumer))
        event_count -= len(batches[-1].changes + batches[-1].rows)
    return batches


def _find_base_port():
    for base_port in range(int(os.getenv("BASE_PORT", "19800")), 32_000, _PORT_COUNT):
        with ExitStack() as sockets:
            try:
                for port in range(base_port, base_port + _PORT_COUNT):
                    sockets.enter_context(socket.socket()).bind(("127.0.0.1", port))
            except OSError:
                continue
            return base_port
    raise RuntimeError(f"found no {_PORT_COUNT} consecutive free ports")
