"""Loads a cluster of the old release, upgrades it, and compares it with the record of the load."""

import hashlib
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .graph_model import EXPIRING_LABEL, HUB, read_export, replay_changes
from .new_features import NewFeatures
from .processes import Cluster, require_success, run_process, wait_until
from .report import check, check_equal, print_line, run_checks
from .workload import Workload

SHARDS = range(8)
IMPORT_ROW_COUNT = 30_000
KEYLESS_ROW_COUNT = 1_500
TTL_MS_BY_LABEL = {"paid": 36_500 * 86_400_000, EXPIRING_LABEL: 2_000}
# After an upgrade of 0.1.0, which stores no clock file.
EXPIRY_PAUSE_S = 600
SETTINGS = {"checkpoint.log.size": "1MiB", "log.segment.size": "1MiB", "write.deduplication.window": "1h"}
KEYED_IMPORT = "import --edges keyed.csv --label wire --key id --source payer:from --target payee:to".split()
KEYLESS_IMPORT = "import --edges keyless.csv --label fee --source payer:from --target payee:to".split()
FILTER = ["--labels", "transfer", "--operations", "PUT_IN_EDGE"]
# The "following" consumers keep running through the upgrade.
CONSUMER_OPTIONS = {
    "group": ["--group", "audit"],
    "filtered-group": ["--group", "filtered", *FILTER],
    "resume-file": ["--resume-file", "tokens.json"],
    "filtered-resume-file": ["--resume-file", "filtered-tokens.json", *FILTER],
    "following-group": ["--group", "following"],
    "following-resume-file": ["--resume-file", "following-tokens.json"],
}


def check_upgrade(old, new, directory, edge_count, kill, skip_expiry):
    upgrade = LoadedUpgrade(old, new, directory, signal.SIGKILL if kill else signal.SIGTERM)
    upgrade.load_old_cluster(edge_count)
    upgrade.stop_under_load()
    upgrade.start_new_release()
    features = NewFeatures(new, upgrade.cluster, upgrade.workload, upgrade.create_target)
    run_checks(
        upgrade.check_retries_and_bookmarks,
        upgrade.check_access_tokens,
        upgrade.check_ttls,
        upgrade.check_graph,
        upgrade.check_page_token,
        upgrade.check_imports,
        upgrade.check_streams,
        upgrade.check_consumers,
        *features.list_checks(),
        upgrade.check_graph,
        *([] if skip_expiry else [upgrade.check_expiry]),
        upgrade.check_old_release_refuses,
        features.check_archive_restore,
        upgrade.check_old_copies,
    )


def hash_files(directory):
    return {file: hashlib.sha256(file.read_bytes()).hexdigest() for file in directory.rglob("*") if file.is_file()}


def select_changes(lines):
    return [line for line in lines if line["type"] == "change"]


def hash_change(change, field_names):
    return hash(json.dumps([change.get(name) for name in field_names], sort_keys=True))


class LoadedUpgrade:
    CHANGE_FIELDS = ["sequence", "operation", "vertex", "edge", "before", "after", "cause", "commit_time_ms"]

    def __init__(self, old, new, directory, stop_signal):
        self.old, self.new, self.directory, self.stop_signal = old, new, directory, stop_signal
        self.secrets_directory = directory / "secrets"
        directory.mkdir()
        arguments = ["admin", "certificates", "--dir", self.secrets_directory, "--host", "localhost,127.0.0.1"]
        require_success(run_process([old.launcher, *arguments]))
        settings = SETTINGS | ({"peer.batch.interval": "1ms"} if old.version == "0.1.0" else {})
        self.cluster = Cluster(directory / "cluster", self.secrets_directory, 23000, 3, settings)

    def create_target(self, name):
        return Cluster(self.directory / name, self.secrets_directory, 23100, 1)

    def load_old_cluster(self, edge_count):
        cluster, old = self.cluster, self.old
        self.workload = workload = Workload(cluster, max(1_300, edge_count // 8))
        cluster.create_cluster(old, len(SHARDS))
        self.first_tokens = self._read_latest_tokens()
        self.access_tokens = {}
        for name, roles in {"reader": "read", "service": "read,write,stream", "revoked": "admin"}.items():
            output = cluster.run_command(old, "admin", "token", "create", name, "--roles", roles, "--format=json")
            self.access_tokens[name] = json.loads(output)["token"]
        cluster.run_command(old, "admin", "token", "revoke", "revoked")
        for label, ttl_ms in TTL_MS_BY_LABEL.items():
            cluster.run_command(old, "admin", "ttl", "set", label, f"{ttl_ms // 1000}s")
        cluster.run_command(old, "admin", "retention", "--time", "72h", "--size", "2GiB")

        workload.write_mutations(workload.generator.create_vertices())
        workload.write_mutations(self._create_outlying_edges(), **self._get_timestamp_fields())
        self._write_sessions("early", 0)
        workload.write_phase("bulk", edge_count * 9 // 10)
        self._wait_for_expiry()
        self._import_keyless_edges()
        print_line(f"loaded {old.version}")

        cluster.run_command(old, "backup", "--dir", self.directory / "backup")
        cluster.run_command(old, "export", self.directory / "export.jsonl.gz")
        self.copied_elements = workload.model.encode_elements()
        self.consumer_tokens = self._read_latest_tokens()
        self._run_consumers(old)
        workload.write_phase("consumed", edge_count // 40)
        self._run_consumers(old)
        self.followers = [
            cluster.start_command(old, "stream", "--from=latest", *options, output_file=f"{name}.jsonl")
            for name, options in CONSUMER_OPTIONS.items()
            if name.startswith("following")
        ]
        workload.write_phase("tail", edge_count // 40)
        self._interrupt_import()

        self.page_request = {"start": [HUB], "steps": [{"direction": "IN", "labels": ["paid"]}], "result": "EDGES"}
        self.page_request["page_size"] = 100
        self.page_request["page_token"] = cluster.call_method("traverse", self.page_request)["next_page_token"]
        self.page = cluster.call_method("traverse", self.page_request)["edges"]
        self.old_hashes, self.line_tokens = [], []
        for shard in SHARDS:
            changes = select_changes(cluster.read_stream(shard, f"token={self.first_tokens[shard]}"))
            self.old_hashes.append([hash_change(change, self.CHANGE_FIELDS) for change in changes])
            self.line_tokens.append([(change["token"], change["sequence"]) for change in changes[-3_000::1_400]])
        snapshot_count = len(list(cluster.directory.glob("**/*.snapshot")))
        check(f"{old.version} has {snapshot_count} snapshots", snapshot_count >= 3 * len(SHARDS))

    def _get_timestamp_fields(self):
        return {} if self.old.version == "0.1.0" else {"allow_large_timestamps": True}

    def _create_outlying_edges(self):
        """Later releases refuse these timestamps in new writes, but must keep and copy the stored ones."""
        for timestamp_ms in (1_700_000_000, 1_700_000_000_000_000):
            yield {
                "put_edge": {
                    "source": HUB,
                    "label": "outlying",
                    "target": HUB,
                    "key": str(timestamp_ms),
                    "timestamp_ms": timestamp_ms,
                }
            }

    def _read_latest_tokens(self):
        return [self.cluster.read_stream(shard, "from=latest")[-1]["token"] for shard in SHARDS]

    def _write_sessions(self, key, delay_ms):
        timestamp_ms = int(time.time() * 1000) + delay_ms
        edges = [
            {"source": HUB, "label": EXPIRING_LABEL, "target": account, "key": key}
            for account in self.workload.generator.accounts[:8]
        ]
        self.workload.write_mutations({"put_edge": edge | {"timestamp_ms": timestamp_ms}} for edge in edges)

    def _wait_for_expiry(self, timeout_s=60):
        request = {"start": [HUB], "steps": [{"labels": [EXPIRING_LABEL]}], "result": "EDGES"}
        wait_until(lambda: not self.cluster.call_method("traverse", request)["edges"], "expiry", timeout_s)

    def _import_keyless_edges(self):
        rows = [f"keyless,k{index % 50},{index % 3}\n" for index in range(KEYLESS_ROW_COUNT)]
        Path("keyless.csv").write_text("from,to,amount\n" + "".join(rows))
        self.cluster.run_command(self.old, *KEYLESS_IMPORT)
        # Only the import knows the derived keys.
        for edge in self._read_keyless_edges():
            self.workload.model.apply_mutation({"put_edge": edge})

    def _read_keyless_edges(self):
        request = {"start": [{"label": "payer", "key": "keyless"}], "steps": [{}], "result": "EDGES"}
        return self.cluster.call_method("traverse", request)["edges"]

    def _interrupt_import(self):
        rows = [f"w{index},p{index % 300},q{index % 700},{index}\n" for index in range(IMPORT_ROW_COUNT)]
        Path("keyed.csv").write_text("id,from,to,amount\n" + "".join(rows))
        progress_file = Path("keyed.csv.progress.json")
        process = self.cluster.start_command(self.old, *KEYED_IMPORT, "--rate=1000", output_file="import.log")
        wait_until(
            lambda: progress_file.exists() and json.loads(progress_file.read_text())["totals"]["created_count"],
            "progress",
        )
        time.sleep(1)
        process.kill()
        check_equal("the import was interrupted", process.wait(), -signal.SIGKILL)

    def _run_consumer(self, release, name):
        with open(f"{name}.jsonl", "a") as output:
            arguments = ["stream", "--from=latest", "--no-follow", *CONSUMER_OPTIONS[name]]
            return self.cluster.try_command(release, *arguments, stdout=output)

    def _run_consumers(self, release):
        with ThreadPoolExecutor(3) as executor:
            for result in executor.map(lambda name: self._run_consumer(release, name), CONSUMER_OPTIONS):
                require_success(result)

    def stop_under_load(self):
        threads = self.workload.start_writers()
        wait_until(lambda: len(self.workload.acknowledged_writes) > 600, "live writes")
        self._write_sessions("late", 15_000)
        exit_codes = self.cluster.stop_nodes(self.stop_signal)
        for thread in threads:
            thread.join()
        print_line(
            f"stopped by {self.stop_signal.name} with {exit_codes} after {len(self.workload.acknowledged_writes)} live writes"
        )

    def start_new_release(self):
        cluster = self.cluster
        for settings in cluster.settings.values():
            settings.pop("peer.batch.interval", None)
        start_time = time.monotonic()
        if self.stop_signal == signal.SIGKILL:
            identity_file = cluster.directory / "data-1/node.identity"
            old_identity = identity_file.read_bytes()
            cluster.start_nodes(self.new, [1])
            wait_until(lambda: identity_file.read_bytes() != old_identity, "new node.identity")
            time.sleep(0.5)
            cluster.stop_nodes(signal.SIGKILL)
        cluster.start_nodes(self.new)
        cluster.wait_for_health("ready")
        print_line(f"{self.new.version} is ready after {time.monotonic() - start_time:.1f} s")

    def check_retries_and_bookmarks(self):
        cluster, workload = self.cluster, self.workload
        writes = workload.acknowledged_writes[::40] + workload.acknowledged_writes[-30:]
        stale_reads, wrong_retries = [], []
        for index, (request, response, count) in enumerate(writes):
            read = {"vertex": request["mutations"][0]["put_vertex"]["vertex"], "consistency": "FOLLOWER"}
            stored = cluster.call_method("get", read | {"bookmark": response["bookmark"]}, node_id=index % 3 + 1)
            if stored["properties"]["count"] < count:
                stale_reads.append(stored)
            retry = cluster.call_method("write", request, node_id=index % 3 + 1)
            results = [
                [(result["outcome"], result["version"]) for result in each["results"]] for each in (retry, response)
            ]
            if not retry["duplicate"] or results[0] != results[1]:
                wrong_retries.append(retry)
        check_equal(f"{len(writes)} bookmarks", stale_reads, [])
        check_equal(f"{len(writes)} retries of acknowledged writes", wrong_retries, [])
        outcomes = [workload.send_with_retries(request)["duplicate"] for request in workload.unanswered_requests]
        print_line(f"{sum(outcomes)} of {len(outcomes)} unanswered writes had been applied")

    def check_access_tokens(self):
        write = {"mutations": [{"put_vertex": {"vertex": HUB}}]}
        expected_codes = {
            "reader": [None, "PERMISSION_DENIED"],
            "service": [None, None],
            "revoked": 2 * ["UNAUTHENTICATED"],
        }
        for node_id in self.cluster.node_ids:
            codes = {
                name: [
                    self.cluster.get_error_code(*call, node_id=node_id, token=token)
                    for call in (("get", {"vertex": HUB}), ("write", write))
                ]
                for name, token in self.access_tokens.items()
            }
            check_equal(f"access tokens on node {node_id}", codes, expected_codes)

    def check_ttls(self):
        self._check_ttl_list(self.cluster, TTL_MS_BY_LABEL)
        retention = self.cluster.run_command(self.new, "admin", "retention")
        check("retention policy", "2" in retention and ("72h" in retention or "3d" in retention), retention)

    def check_expiry(self):
        self._wait_for_expiry(EXPIRY_PAUSE_S + 120)
        check("the edges of the old release have expired", True)

    def _check_ttl_list(self, cluster, expected):
        ttls = cluster.call_method("list_edge_ttls", {})["ttls"]
        check_equal("TTL policies", {ttl["label"]: ttl["ttl_ms"] for ttl in ttls}, expected)

    def check_graph(self):
        elements = self._export_elements(self.cluster)
        expected = self.workload.model.encode_elements()
        # The rows of the interrupted import are unknown until it has completed.
        actual = {
            key: value
            for key, value in elements.items()
            if key in expected or "wire" not in key and key[0] not in ("payer", "payee")
        }
        check_equal(f"export of {len(expected)} elements", actual, expected)
        result = self.cluster.try_command(self.new, "verify")
        check("verify", result.returncode == 0, result)
        wait_until(lambda: "No problems" in self.cluster.run_command(self.new, "status"), "status without problems", 60)

    def _export_elements(self, cluster):
        cluster.run_command(self.new, "export", "--overwrite", "current.jsonl")
        return read_export("current.jsonl")

    def check_page_token(self):
        check_equal("page token", self.cluster.call_method("traverse", self.page_request)["edges"], self.page)

    def check_imports(self):
        cluster, model = self.cluster, self.workload.model
        # The changelog of 0.2.0 says to repeat an import of 0.1.0 without --resume.
        resume_option = [] if self.old.version == "0.1.0" else ["--resume"]
        totals = json.loads(cluster.run_command(self.new, *KEYED_IMPORT, *resume_option, "--format=json"))
        check_equal("rows of the interrupted import", totals["row_count"], IMPORT_ROW_COUNT)
        for index in range(IMPORT_ROW_COUNT):
            edge = {
                "source": {"label": "payer", "key": f"p{index % 300}"},
                "target": {"label": "payee", "key": f"q{index % 700}"},
            }
            model.apply_mutation(
                {
                    "put_edge": edge
                    | {"label": "wire", "key": f"w{index}", "timestamp_ms": 0, "properties": {"amount": index}}
                }
            )

        result = cluster.try_command(self.new, *KEYLESS_IMPORT)
        check("a repeated keyless import needs --batch", result.returncode != 0 and "--batch" in result.stderr, result)
        if self.old.version == "0.1.0":
            identities = [
                {name: edge[name] for name in ("source", "label", "target", "key")}
                for edge in self._read_keyless_edges()
            ]
            self.workload.write_mutations({"delete_edge": identity} for identity in identities)
        cluster.run_command(self.new, *KEYLESS_IMPORT, "--batch=legacy")
        edges = self._read_keyless_edges()
        check_equal("keyless edges after the repeated import", len(edges), KEYLESS_ROW_COUNT)
        if self.old.version == "0.1.0":
            for edge in edges:
                model.apply_mutation({"put_edge": edge})

    def check_streams(self):
        self.workload.write_phase("upgraded", 2_000)
        all_changes = []
        for shard in SHARDS:
            options = {"node_id": shard % 3 + 1, "token": self.access_tokens["service"]}
            changes = select_changes(self.cluster.read_stream(shard, f"token={self.first_tokens[shard]}", **options))
            sequences = [change["sequence"] for change in changes]
            hashes = [hash_change(change, self.CHANGE_FIELDS) for change in changes[: len(self.old_hashes[shard])]]
            has_no_gap = sequences == list(range(1, len(changes) + 1))
            resumes = all(
                [change["sequence"] for change in select_changes(self.cluster.read_stream(shard, f"token={token}"))]
                == sequences[sequence:]
                for token, sequence in self.line_tokens[shard]
            )
            check_equal(
                f"{len(changes)} changes of shard {shard}: no gap, unchanged, resumed",
                [has_no_gap, hashes == self.old_hashes[shard], resumes],
                3 * [True],
            )
            all_changes += changes
        expected = self.workload.model.encode_elements()
        for edge_half in ("OUT_EDGE", "IN_EDGE"):
            check_equal(f"replay of the streams with {edge_half}", replay_changes(all_changes, edge_half), expected)

    def check_consumers(self):
        for process in self.followers:
            print_line(f"a following consumer of {self.old.version} has the exit code {process.poll()}")
            process.terminate()
            process.wait()
        result = self._run_consumer(self.new, "filtered-group")
        check("a filtered group needs an update", "CONDITION_FAILED" in result.stderr, result)
        self.cluster.run_command(self.new, "group", "update", "filtered", *FILTER)
        changes = [
            change
            for shard in SHARDS
            for change in select_changes(self.cluster.read_stream(shard, f"token={self.consumer_tokens[shard]}"))
        ]
        self._run_consumers(self.new)
        for name in CONSUMER_OPTIONS:
            with open(f"{name}.jsonl") as lines:
                printed_ids = [
                    (change["shard"], change["sequence"]) for change in select_changes(map(json.loads, lines))
                ]
            expected_ids = {
                (change["shard"], change["sequence"])
                for change in changes
                if "filtered" not in name
                or (change["operation"] == "PUT_IN_EDGE" and change["edge"]["label"] == "transfer")
            }
            repeat_count = len(printed_ids) - len(set(printed_ids))
            check_equal(f"{name} got {len(expected_ids)} changes, {repeat_count} twice", set(printed_ids), expected_ids)

    def check_old_release_refuses(self):
        cluster = self.cluster
        check_equal("exit codes of the new nodes", cluster.stop_nodes(), [0, 0, 0])
        cluster.settings[1].pop("node.traversal_index", None)
        hashes = hash_files(cluster.directory / "data-1")
        result = run_process([self.old.launcher, "server", "--config", cluster.write_configuration(1)], timeout=60)
        message = (result.stdout + result.stderr).strip().splitlines()[-1]
        check(
            f"{self.old.version} refuses the directory: {message}",
            result.returncode != 0 and "version" in message,
            result,
        )
        check_equal("the refusal changes no file", hash_files(cluster.directory / "data-1"), hashes)

    def check_old_copies(self):
        self.cluster.run_command(self.new, "backup", "verify", "--dir", self.directory / "backup")
        commands = {
            "backup": ["restore", "--dir", self.directory / "backup"],
            "export": ["import", self.directory / "export.jsonl.gz"],
        }
        for name, arguments in commands.items():
            target = self.create_target(f"target-of-{name}")
            try:
                target.create_cluster(self.new, 3)
                result = target.try_command(self.new, *arguments)
                check(f"{arguments[0]} of the old {name}", result.returncode == 0, result)
                check_equal(
                    f"{len(self.copied_elements)} elements of the old {name}",
                    self._export_elements(target),
                    self.copied_elements,
                )
                self._check_ttl_list(target, TTL_MS_BY_LABEL if name == "backup" else {})
            finally:
                target.stop_nodes()
