"""Runs the scenarios that ConsumerScenarioIT runs with the Java client."""

import json
from contextlib import ExitStack
from datetime import datetime

import pytest
from local_cluster import ROOT_DIRECTORY, TIMEOUT_MS, run_cluster, write_vertices

from raftgraph import Client, RaftGraphError

_RESOURCE_DIRECTORY = ROOT_DIRECTORY / "testing/src/test/resources/io/raftgraph/testing/stream"
_SCENARIOS = json.loads((_RESOURCE_DIRECTORY / "consumer-scenarios.json").read_text())


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("scenarios")
    with run_cluster(directory, "--set=stream.group.processing.timeout=2s") as cluster:
        yield cluster


class ScenarioRunner:
    def __init__(self, client, blocked_members):
        self._client = client
        self._blocked_members = blocked_members
        self._tokens = {}
        self._vertex_count = 0

    def run_step(self, step):
        options = self._create_options(step)
        match step["action"]:
            case "write":
                first, self._vertex_count = self._vertex_count, self._vertex_count + step["count"]
                write_vertices(self._client, step["label"], range(first, self._vertex_count))
            case "call":
                getattr(self._client, step["method"])(**step["request"])
            case "resolve":
                self._tokens = self._client.resolve_start_tokens(**options)
            case "consume":
                batches = list(self._client.start_consumer(follow=False, **options))
                assert sum(len(batch.changes) for batch in batches) == step.get("changes", 0), step
                assert sum(len(batch.rows) for batch in batches) == step.get("rows", 0), step
            case "fail":
                with self._client.start_consumer(**options) as member:
                    next(batch for batch in member if batch.changes)
            case "block":
                member = self._blocked_members.enter_context(self._client.start_consumer(**options))
                next(batch for batch in member if batch.changes)
            case _:
                pytest.fail(f"unknown action in {step}")

    def _create_options(self, step):
        options = {key: step[key] for key in step.keys() & {"group", "labels", "operations"}}
        if start := step.get("start"):
            options["start"] = start if start.isalpha() else datetime.fromisoformat(start)
        if "token_count" in step:
            options["tokens"] = {shard: self._tokens[shard] for shard in range(step["token_count"])}
        return options


@pytest.mark.parametrize("steps", _SCENARIOS.values(), ids=_SCENARIOS.keys())
def test_scenario_has_its_expected_results(cluster, steps):
    with Client(cluster.get_addresses(), timeout_ms=TIMEOUT_MS) as client, ExitStack() as members:
        runner = ScenarioRunner(client, members)
        for step in steps:
            if "error" in step:
                with pytest.raises((RaftGraphError, ValueError)) as failure:
                    runner.run_step(step)
                assert getattr(failure.value, "code", "INVALID_ARGUMENT") == step["error"], step
            else:
                runner.run_step(step)
