"""Uses the features of 0.4.0 on upgraded data, and compares their answers with the model."""

import datetime
import json
import time
from collections import defaultdict
from pathlib import Path

from .graph_model import HUB, START_TIME_MS, encode_properties, get_edge_id, get_vertex_id, read_export
from .processes import wait_until
from .report import check, check_equal

SCHEMA = {
    "vertices": {
        "account": {
            "properties": {"risk": "integer", "email": "string", "score": "double"},
            "indexes": ["email", "risk"],
        }
    },
    "edges": {
        "transfer": {"properties": {"amount": "integer"}},
        "paid": {"properties": {"amount": "integer"}, "window_aggregates": ["amount"]},
    },
    "traversal_index": {
        "vertices": {"account": ["risk"]},
        "edges": {"transfer": {"directions": ["out", "in"], "properties": ["amount"], "whole_edges": True}},
    },
}


class NewFeatures:
    def __init__(self, release, cluster, workload, create_target):
        self._release, self._cluster, self._workload, self._create_target = release, cluster, workload, create_target
        self._model = workload.model

    def list_checks(self):
        return [
            self.check_schema,
            self.check_property_index,
            self.check_window_aggregates,
            self.check_traversal_index,
            self.check_cypher,
            self.write_archive,
        ]

    def _apply_schema(self, schema):
        Path("schema.json").write_text(json.dumps(schema))
        return self._cluster.try_command(self._release, "schema", "apply", "schema.json")

    def check_schema(self):
        cluster = self._cluster
        cluster.stop_nodes(node_ids=[1])
        cluster.settings[1]["node.traversal_index"] = True
        cluster.start_nodes(self._release, [1])
        cluster.wait_for_health("ready")
        result = self._apply_schema({"edges": {"unusual": {"properties": {"value": "integer"}}}})
        check("a schema that old edges violate is refused", "CONDITION_FAILED" in result.stderr, result)
        result = self._apply_schema(SCHEMA)
        check("schema apply", result.returncode == 0, result)
        mutation = {"put_vertex": {"vertex": self._workload.generator.accounts[0], "properties": {"risk": "high"}}}
        check_equal(
            "the schema is enforced", cluster.get_error_code("write", {"mutations": [mutation]}), "INVALID_ARGUMENT"
        )
        self._workload.write_phase("indexed", 2_000)

    def check_property_index(self):
        predicates = [
            ({"property": "email", "eq": "u777@example.com"}, lambda values: values.get("email") == "u777@example.com"),
            ({"property": "email", "starts_with": "u12"}, lambda values: values.get("email", "").startswith("u12")),
            ({"property": "risk", "gte": 99}, lambda values: values.get("risk", 0) >= 99),
        ]
        for vertex_filter, predicate in predicates:
            output = self._cluster.run_command(
                self._release, "scan", "account", "--format=json", "--json", json.dumps({"filter": vertex_filter})
            )
            keys = {json.loads(line)["key"] for line in output.splitlines()}
            expected = {
                key for (label, key), values in self._model.vertices.items() if label == "account" and predicate(values)
            }
            check_equal(f"{len(expected)} vertices with {vertex_filter}", keys, expected)

    def check_window_aggregates(self):
        from_ms = START_TIME_MS + 500
        amounts = [
            values["amount"]
            for edge_id, (time_ms, values) in self._model.edges.items()
            if edge_id[1] == "paid" and time_ms >= from_ms
        ]
        request = {
            "start": [HUB],
            "steps": [{"direction": "IN", "labels": ["paid"], "from_ms": from_ms}],
            "result": "AGGREGATES",
        }
        request["aggregates"] = {"count_edges": True, "sum": ["amount"], "max": ["amount"]}
        totals = self._cluster.call_method("traverse", request)["aggregates"]
        actual = totals["count_edges"], totals["sum"]["amount"], totals["max"]["amount"]
        check_equal(f"window aggregate of {len(amounts)} edges", actual, (len(amounts), sum(amounts), max(amounts)))

    def check_traversal_index(self):
        accounts = self._workload.generator.accounts[::100]
        for direction, end_index in (("OUT", 0), ("IN", 2)):
            edges_by_vertex = defaultdict(dict)
            for edge_id, (time_ms, values) in self._model.edges.items():
                if edge_id[1] == "transfer":
                    edges_by_vertex[edge_id[end_index]][edge_id] = time_ms, encode_properties(values)
            actual, expected, index_answer_count = {}, {}, 0
            for account in accounts:
                request = {
                    "start": [account],
                    "steps": [{"direction": direction, "labels": ["transfer"]}],
                    "result": "EDGES",
                }
                response = self._cluster.call_method("traverse", request)
                index_answer_count += response["answered_by_index"]
                actual |= {
                    get_edge_id(edge): (edge["timestamp_ms"], encode_properties(edge["properties"]))
                    for edge in response["edges"]
                }
                expected |= edges_by_vertex[get_vertex_id(account)]
            check_equal(f"{len(expected)} {direction} edges", actual, expected)
            check(
                f"the index answered {index_answer_count} of {len(accounts)} reads",
                index_answer_count > len(accounts) // 2,
            )

    def check_cypher(self):
        def read_rows(statement, **parameters):
            return self._cluster.call_method(
                "cypher", {"statement": statement, "parameters": parameters, "timeout_ms": 60_000}
            )["rows"]

        account = self._workload.generator.accounts[0]
        amounts = [
            values["amount"]
            for edge_id, (_, values) in self._model.edges.items()
            if edge_id[:2] == (get_vertex_id(account), "transfer")
        ]
        rows = read_rows(
            "MATCH (:account {key: $key})-[e:transfer]->() RETURN count(e), sum(e.amount)", key=account["key"]
        )
        check_equal("Cypher traversal", rows, [[len(amounts), sum(amounts)]])
        account_count = sum(label == "account" for label, _ in self._model.vertices)
        check_equal("Cypher scan", read_rows("MATCH (a:account) RETURN count(a)"), [[account_count]])
        rows = read_rows("MATCH (a:account {email: 'u0@example.com'}) SET a.reviewed = true RETURN a.key")
        check_equal("Cypher lookup and update", rows, [[account["key"]]])
        self._model.apply_mutation({"put_vertex": {"vertex": account, "properties": {"reviewed": True}}})

    def write_archive(self):
        process = self._cluster.start_command(
            self._release,
            "backup",
            "--dir=archive",
            "--follow",
            "--format=json",
            "--report-interval=1s",
            output_file="archive.log",
        )

        def wait_for_archive():
            start_time = datetime.datetime.now(datetime.UTC)

            def is_complete():
                times = [json.loads(line).get("complete_time") for line in Path("archive.log").read_text().splitlines()]
                return any(text and datetime.datetime.fromisoformat(text) > start_time for text in times)

            wait_until(is_complete, "complete archive")

        try:
            wait_for_archive()
            self._workload.write_phase("archived", 2_000)
            time.sleep(1)
            self._restore_time = (
                datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
            )
            self._archived_elements = self._model.encode_elements()
            time.sleep(1)
            self._workload.write_phase("after_restore_time", 1_000)
            wait_for_archive()
        finally:
            process.terminate()
            process.wait()

    def check_archive_restore(self):
        target = self._create_target("target-of-archive")
        try:
            target.start_empty_nodes(self._release)
            target.run_command(self._release, "backup", "verify", "--dir=archive")
            target.run_command(
                self._release, "restore", "--dir=archive", f"--until={self._restore_time}", "--replicas=1"
            )
            target.wait_for_health("ready")
            target.run_command(self._release, "export", "restored.jsonl")
            check_equal(
                f"{len(self._archived_elements)} elements of the archive",
                read_export("restored.jsonl"),
                self._archived_elements,
            )
            check("the restored schema", "window_aggregates" in target.run_command(self._release, "schema", "show"))
        finally:
            target.stop_nodes()
