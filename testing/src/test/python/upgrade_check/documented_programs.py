"""Runs the programs in the old release's docs against a local cluster that it created, after the upgrade."""

import gzip
import json
import os
import re
import sqlite3
import sys
import urllib.error
import urllib.request
from pathlib import Path

from .processes import JVM_OPTIONS, require_success, run_process, wait_until
from .report import check, check_equal, run_checks

ADDRESS = "127.0.0.1:7400"
JAVA_DIRECTORY = Path(os.environ["JAVA_HOME"], "bin")
COMMAND_PAGES = [
    "README.md",
    *(f"docs/reference/{name}.md" for name in ("api", "cli", "import-export", "lifecycle", "streams")),
    *(f"docs/operating/{name}.md" for name in ("security", "storage")),
]
# The cluster is already running, and force-leader needs a lost majority.
SKIPPED_COMMANDS = re.compile(r"raftgraph (demo|cluster|admin force-leader)")
# The changelog's steps for keyless edges whose label already has edges, and for a TTL that deletes at once.
CHANGELOG_OPTIONS = ["--batch first", "--confirm-deletes"]
INPUT_FILES = {
    "accounts.csv": "id,risk\nc1,3\nc2,4\n",
    "transfers.csv.gz": "from,to,amount,time\nc1,c2,5,2026-01-31T09:00:00Z\n",
    "nodes.csv": "~id,~label\nn1,person\nn2,person\n",
    "edges.csv": "~id,~from,~to,~label\ne1,n1,n2,knows\n",
}
JAVA_TEMPLATE = """
import io.raftgraph.client.*;
import io.raftgraph.client.stream.*;
import io.raftgraph.protocol.v1.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;

public class Documented {
  public static void main(String[] arguments) throws Exception {
    %s
    try (RaftGraphClient client = RaftGraphClient.connect("127.0.0.1:7400")) {
      VertexId payer = Elements.createVertexId("account", "a1");
      %s
    }
    %s
  }

  static void connectWithTls(String token) throws Exception {
    %s
  }
}
"""


def check_programs(old, new, directory):
    directory.mkdir()
    os.chdir(directory)
    programs = DocumentedPrograms(old, new)
    options = [f"--jvm-option={option}" for option in JVM_OPTIONS.split()]
    require_success(
        run_process(
            [old.launcher, "cluster", "start", "--dir=cluster", "--shards=8", "--set=node.event_loops=1", *options]
        )
    )
    old_metrics = read_metric_names()
    require_success(run_process([old.launcher, "cluster", "stop", "--dir=cluster"]))
    require_success(run_process([new.launcher, "cluster", "start", "--dir=cluster"]))
    try:
        wait_until(lambda: "No problems" in run_process([new.launcher, "status"]).stdout, "status without problems")
        run_checks(
            programs.check_cookbook,
            programs.check_commands,
            programs.check_java,
            programs.check_python,
            programs.check_javascript,
        )
        monitoring = (old.checkout / "docs/operating/monitoring.md").read_text() + (
            old.checkout / "conf/alerts.yaml"
        ).read_text()
        changelog = (new.checkout / "CHANGELOG.md").read_text()
        # The changelog of 0.2.0 names the backlog metrics only as a group.
        removed = {
            name
            for name in old_metrics - read_metric_names()
            if name in monitoring and name not in changelog and "backlog" not in name
        }
        check_equal(f"the documented ones of {len(old_metrics)} metrics", removed, set())
    finally:
        run_process([new.launcher, "cluster", "stop", "--dir=cluster"])


def send_request(path, body=None):
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:7401/{path}", body) as response:
            return response.read().decode()
    except urllib.error.HTTPError as error:
        return error.read().decode()


def read_metric_names():
    return set(re.findall(r"^raftgraph_(\w+)", send_request("metrics"), re.MULTILINE))


def has_fields(actual, expected):
    if isinstance(expected, dict):
        return isinstance(actual, dict) and all(has_fields(actual.get(name), value) for name, value in expected.items())
    if isinstance(expected, list):
        return isinstance(actual, list) and len(actual) == len(expected) and all(map(has_fields, actual, expected))
    return actual == expected


def count_rows(database_file, table):
    return sqlite3.connect(database_file).execute(f"SELECT count(*) FROM {table}").fetchone()[0]


def check_success(name, result):
    check(name, result.returncode == 0, result.stdout[-500:] + result.stderr)


class DocumentedPrograms:
    def __init__(self, old, new):
        self.old, self.new = old, new

    def _read_blocks(self, page, language):
        return re.findall(
            rf"^```{language}\n(.*?)^```", (self.old.checkout / page).read_text(), re.DOTALL | re.MULTILINE
        )

    def check_cookbook(self):
        cookbook = (self.old.checkout / "docs/cookbook.md").read_text()
        recipes = re.findall(r"`POST /v1/(\w+)`\s+```json(.*?)```\s+```json(.*?)```", cookbook, re.DOTALL)
        responses = [
            (send_request(f"v1/{method}", request.encode()), expected) for method, request, expected in recipes
        ]
        differences = [pair for pair in responses if not has_fields(*map(json.loads, pair))]
        check_equal(f"{len(recipes)} requests of the cookbook", differences, [])

    def check_commands(self):
        for name, text in INPUT_FILES.items():
            Path(name).write_bytes(gzip.compress(text.encode()) if name.endswith(".gz") else text.encode())
        environment = {"PATH": f"{self.new.launcher.parent}:{os.environ['PATH']}"}
        for page in COMMAND_PAGES:
            text = "".join(self._read_blocks(page, r"\w*")).replace("bin/raftgraph", "raftgraph")
            # A command goes on after a backslash, and inside single quotes.
            for command in re.findall(r"^(?:raftgraph|curl) (?:\\\n|'[^']*'|[^\n#'])*", text, re.MULTILINE):
                if not SKIPPED_COMMANDS.match(command):
                    self._check_command(command.strip(), environment)

    def _check_command(self, command, environment):
        name = " ".join(command.split())[:100]
        command = command.replace("curl ", "curl --silent --fail-with-body ")
        if command.startswith("raftgraph stream") and "--no-follow" not in command:
            # The changelog's step for a resume file or a group: redirect to a file.
            command += " --no-follow >> stream.jsonl"
        result = run_process(["bash", "-o", "pipefail", "-c", command], environment)
        for option in CHANGELOG_OPTIONS:
            if result.returncode != 0 and option.split()[0] in result.stderr:
                name += f", with {option}"
                result = run_process(["bash", "-c", f"{command} {option}"], environment)
        check_success(name, result)

    def check_java(self):
        [consumer] = self._read_blocks("docs/concepts/streams.md", "java")
        requests, erasure, tls = self._read_blocks("docs/reference/java-client.md", "java")
        consumer = consumer.replace(".start(", ".setFollow(false).start(")
        Path("Documented.java").write_text(JAVA_TEMPLATE % (requests, erasure, consumer, tls))
        sources = [
            "Documented.java",
            *(file for file in (self.old.checkout / "examples").rglob("*.java") if file.name != "package-info.java"),
        ]
        [sqlite_jar, *_] = Path.home().glob(".m2/repository/org/xerial/sqlite-jdbc/*/*.jar")
        for release in (self.old, self.new):
            classes = f"classes-{release.version}"
            class_path = f"{classes}:{release.library_directory}/*:{sqlite_jar}"
            description = f"with the Java client of {release.version}"
            check_success(
                f"compilation {description}",
                run_process([JAVA_DIRECTORY / "javac", "-proc:none", "-cp", class_path, "-d", classes, *sources]),
            )
            java = [JAVA_DIRECTORY / "java", *JVM_OPTIONS.split(), "-cp", class_path]
            check_success(f"documented code {description}", run_process([*java, "Documented"]))
            check_success(f"WriteAndRead {description}", run_process([*java, "example.WriteAndRead", ADDRESS]))
            for example, table in (("RiskScorer", "scores"), ("SearchIndex", "words")):
                self._write_example_input(release)
                # The second client resumes from the tokens that the first one stored.
                result = run_process(
                    [*java, f"io.raftgraph.examples.{example}", ADDRESS, f"{example}.db", "--no-follow"]
                )
                check_success(f"{example} {description}", result)
                check(f"{example} has rows", count_rows(f"{example}.db", table) > 0)

    def _write_example_input(self, release):
        vertex = {"label": "shop", "key": release.version}
        send_request(
            "v1/write",
            json.dumps(
                {"mutations": [{"put_vertex": {"vertex": vertex, "properties": {"name": "Corner Café"}}}]}
            ).encode(),
        )

    def check_python(self):
        if not (self.old.checkout / "python").exists():
            return
        program = "\n".join(self._read_blocks("docs/reference/python-client.md", "python"))
        examples = self.old.checkout / "examples/python"
        for release in (self.old, self.new):
            require_success(run_process([sys.executable, "-B", release.checkout / "python/generate.py"]))
            environment = {"PYTHONPATH": str(release.checkout / "python/src"), "PYTHONDONTWRITEBYTECODE": "1"}
            description = f"with the Python client of {release.version}"
            result = run_process([sys.executable, "-c", program], environment)
            check_success(f"documented code {description}", result)
            transfer = json.dumps({"id": "t1", "payer": "ann", "payee": "mule", "amount": 50_000})
            result = run_process(
                [sys.executable, examples / "scoring_service.py", ADDRESS], environment, input=transfer
            )
            check(
                f"scoring_service.py {description}",
                result.returncode == 0 and json.loads(result.stdout)["score"] == 6,
                result,
            )
            result = run_process(
                [sys.executable, examples / "search_index.py", ADDRESS, "words.db", "--no-follow"], environment
            )
            check(
                f"search_index.py {description}", result.returncode == 0 and count_rows("words.db", "words") > 0, result
            )

    def check_javascript(self):
        """Only 0.1.0 has this example. It needs `npm install --prefix examples/javascript` in that checkout."""
        program = self.old.checkout / "examples/javascript/consumer.js"
        for release in (self.old, self.new) if program.exists() else ():
            arguments = [
                release.checkout / "protocol/src/main/protobuf",
                ADDRESS,
                0,
                f"{release.version}.token",
                "--no-follow",
            ]
            result = run_process(["node", program, *arguments])
            check(
                f"consumer.js with the .proto files of {release.version}",
                result.returncode == 0 and "PUT_" in result.stdout,
                result,
            )
