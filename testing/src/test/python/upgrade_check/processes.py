"""Installations, and clusters of `raftgraph server` processes with TLS and tokens."""

import hashlib
import json
import os
import signal
import ssl
import subprocess
import time
import urllib.error
import urllib.request

from .report import print_line

# Small JVMs, because only the results matter.
JVM_OPTIONS = "-Xmx768m -XX:-AlwaysPreTouch -XX:-UseZGC -XX:-UseSerialGC -XX:+UseParallelGC -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
TIMEOUT_S = 180


def wait_until(condition, description, timeout_s=TIMEOUT_S):
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {timeout_s} s")
        time.sleep(0.05)


def run_process(command, environment=None, **options):
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "timeout": 2 * TIMEOUT_S} | options
    return subprocess.run(list(map(str, command)), env=os.environ | (environment or {}), text=True, **options)


def require_success(result):
    if result.returncode != 0:
        raise RuntimeError(f"{result.args} exited with {result.returncode}: {result.stdout} {result.stderr}")
    return result.stdout


class Release:
    def __init__(self, checkout, installation):
        self.checkout = checkout.resolve()
        self.home = installation.resolve() if installation else self.checkout
        self.launcher = self.home / "bin/raftgraph"
        self.library_directory = self.home / ("lib" if installation else "target/lib")
        self.version = require_success(run_process([self.launcher, "--version"])).split()[-1]


class ApiError(Exception):
    def __init__(self, body):
        super().__init__(body)
        self.code = json.loads(body.splitlines()[0])["error"]["code"]


class Cluster:
    """Each node has its own configuration file in `directory`, as in a deployment."""

    def __init__(self, directory, secrets_directory, base_port, node_count, settings=None):
        self.directory = directory
        self.node_ids = range(1, node_count + 1)
        self.processes = {}
        self._base_port = base_port
        self._tls_context = ssl.create_default_context(cafile=secrets_directory / "ca.pem")
        self._tls_context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.root_token = (secrets_directory / "root.token").read_text().strip()
        self.environment = {
            "RAFTGRAPH_ADDRESS": ",".join(self._get_address(node_id, 0) for node_id in self.node_ids),
            "RAFTGRAPH_CA_CERTIFICATE": str(secrets_directory / "ca.pem"),
            "RAFTGRAPH_TOKEN": self.root_token,
            "RAFTGRAPH_JAVA_OPTS": JVM_OPTIONS,
        }
        directory.mkdir(parents=True)
        self.settings = {
            node_id: {
                "cluster.name": "payments",
                "cluster.seeds": [self._get_address(seed_id, 2) for seed_id in self.node_ids],
                "node.id": node_id,
                "node.rack": f"rack-{node_id}",
                "node.data_directory": f"data-{node_id}",
                "node.event_loops": 1,
                "grpc.listen_address": self._get_address(node_id, 0),
                "http.listen_address": self._get_address(node_id, 1),
                "peer.listen_address": self._get_address(node_id, 2),
                "security.certificate": str(secrets_directory / "localhost.pem"),
                "security.private_key": str(secrets_directory / "localhost.key"),
                "security.ca_certificate": str(secrets_directory / "ca.pem"),
                "security.root_token_hash": hashlib.sha256(self.root_token.encode()).hexdigest(),
            }
            | (settings or {})
            for node_id in self.node_ids
        }

    def _get_address(self, node_id, port_offset):
        return f"127.0.0.1:{self._base_port + 3 * (node_id - 1) + port_offset}"

    def write_configuration(self, node_id):
        file = self.directory / f"node-{node_id}.yaml"
        file.write_text("".join(f"{key}: {json.dumps(value)}\n" for key, value in self.settings[node_id].items()))
        return file

    def start_nodes(self, release, node_ids=None):
        for node_id in node_ids or self.node_ids:
            command = [release.launcher, "server", "--config", self.write_configuration(node_id)]
            with (self.directory / f"node-{node_id}-{release.version}.log").open("a") as log:
                environment = os.environ | {"RAFTGRAPH_JAVA_OPTS": JVM_OPTIONS}
                self.processes[node_id] = subprocess.Popen(command, env=environment, stdout=log, stderr=log)

    def stop_nodes(self, signal_number=signal.SIGTERM, node_ids=None):
        processes = [self.processes.pop(node_id) for node_id in node_ids or list(self.processes)]
        for process in processes:
            process.send_signal(signal_number)
        return [process.wait(TIMEOUT_S) for process in processes]

    def wait_for_health(self, kind):
        def is_healthy(node_id):
            if self.processes[node_id].poll() is not None:
                raise RuntimeError(f"node {node_id} of {self.directory} has exited")
            try:
                self.send_request(f"health/{kind}", node_id=node_id)
            except (OSError, ValueError, KeyError, TypeError, ApiError):
                return False
            return True

        wait_until(lambda: all(map(is_healthy, self.node_ids)), f"{kind} nodes")

    def start_empty_nodes(self, release):
        self.start_nodes(release)
        self.wait_for_health("live")
        if release.version >= "0.4.0":
            for node_id in self.node_ids:
                self.run_command(release, "admin", "allow-init", "--config", self.write_configuration(node_id))

    def create_cluster(self, release, shard_count):
        self.start_empty_nodes(release)
        self.run_command(release, "admin", "init", f"--shards={shard_count}", f"--replicas={len(self.node_ids)}")
        self.wait_for_health("ready")

    def try_command(self, release, *arguments, **options):
        return run_process([release.launcher, *arguments], self.environment, **options)

    def run_command(self, release, *arguments, **options):
        return require_success(self.try_command(release, *arguments, **options))

    def start_command(self, release, *arguments, output_file):
        with open(output_file, "a") as output, open(f"{output_file}.errors", "a") as errors:
            command = [release.launcher, *arguments]
            return subprocess.Popen(command, env=os.environ | self.environment, stdout=output, stderr=errors)

    def send_request(self, path, body=None, node_id=1, token=None):
        request = urllib.request.Request(
            f"https://{self._get_address(node_id, 1)}/{path}",
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {token or self.root_token}"},
        )
        try:
            with urllib.request.urlopen(request, context=self._tls_context, timeout=TIMEOUT_S) as response:
                return response.read().decode()
        except urllib.error.HTTPError as error:
            raise ApiError(error.read().decode()) from None

    def call_method(self, method, body, **options):
        return json.loads(self.send_request(f"v1/{method}", body, **options))

    def get_error_code(self, method, body, **options):
        try:
            self.call_method(method, body, **options)
        except ApiError as error:
            return error.code
        return None

    def read_stream(self, shard, parameters, **options):
        start_time = time.monotonic()
        text = self.send_request(f"v1/shards/{shard}/changes?follow=false&{parameters}", **options)
        if (duration_s := time.monotonic() - start_time) > 15:
            print_line(f"reading {len(text)} characters of shard {shard} took {duration_s:.0f} s")
        lines = [json.loads(line) for line in text.split("\n") if line]
        if lines[-1]["type"] != "end":
            raise RuntimeError(f"the stream of shard {shard} ended with {lines[-1]}")
        return lines
