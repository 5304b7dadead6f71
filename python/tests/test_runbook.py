import re
import sys

from local_cluster import ROOT_DIRECTORY, TIMEOUT_MS, run_secured_cluster, run_shell

from raftgraph import Client, delete_edge, delete_vertex, put_edge, put_vertex

ANN, BOB, SHOP = ("account", "ann"), ("account", "bob"), ("merchant", "new")
TIME_MS = 1_700_000_001_000


def get_edge_id(key, target=BOB):
    return {"source": ANN, "label": "paid", "target": target, "key": key}


def test_undo_of_a_bad_job_restores_its_elements_and_keeps_good_writes(tmp_path):
    runbook = (ROOT_DIRECTORY / "docs/operating/runbook.md").read_text()
    section = runbook.split("## Undo a bad job")[1].split("\n## ")[0]
    listing, undo = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)
    listing = re.sub(r"--from \S+", "--from earliest", listing)
    undo = undo.replace("python3 ", f"{sys.executable} {ROOT_DIRECTORY}/")
    options = {"trusted_certificates": tmp_path / "secrets/ca.pem", "timeout_ms": TIMEOUT_MS}
    properties = {"amount": 2**60 + 1, "rate": 2.0, "note": "a\\b\n"}
    with (
        run_secured_cluster(tmp_path) as (cluster, root_token),
        Client(cluster.get_addresses(), token=root_token, **options) as client,
    ):
        command_options = [
            f"--address={cluster.get_addresses()}",
            f"--ca-certificate={tmp_path}/secrets/ca.pem",
            f"--token-file={tmp_path}/secrets/root.token",
        ]
        for key in ("moved", "deleted", "changed-live"):
            put = put_edge(**get_edge_id(key), timestamp_ms=TIME_MS, properties=properties)
            client.write(mutations=[put])
        client.write(mutations=[put_edge(**get_edge_id("erased", ("account", "eve")))])
        job_token = client.create_credential(name="nightly-job", roles=["ROLE_WRITE"])["token"]
        with Client(cluster.get_addresses(), token=job_token, **options) as job:
            for mutation in [
                put_edge(**get_edge_id("moved"), timestamp_ms=TIME_MS + 5, properties={"x": 1}),
                delete_edge(**get_edge_id("deleted")),
                put_edge(**get_edge_id("changed-live"), properties={"amount": 1}),
                put_edge(**get_edge_id("bad", SHOP)),
                put_vertex(vertex=("account", "bad")),
                delete_edge(**get_edge_id("erased", ("account", "eve"))),
            ]:
                job.write(mutations=[mutation])
        client.write(mutations=[delete_vertex(vertex=("account", "eve"), erase=True)])

        run_shell(listing, tmp_path, *command_options)
        client.write(mutations=[put_edge(**get_edge_id("good", SHOP))])
        client.write(mutations=[put_edge(**get_edge_id("changed-live"), properties={"amount": 2})])
        run_shell(undo, tmp_path, *command_options)
        assert not client.get(edge=get_edge_id("deleted"))["found"]
        run_shell(undo.replace("nightly-job", "nightly-job --recreate"), tmp_path, *command_options)

        for key in ("moved", "deleted"):
            edge = client.get(edge=get_edge_id(key))
            assert edge["timestamp_ms"] == TIME_MS
            assert repr(sorted(edge["properties"].items())) == repr(sorted(properties.items()))
        assert client.get(edge=get_edge_id("changed-live"))["properties"]["amount"] == 2
        assert client.get(edge=get_edge_id("good", SHOP))["found"]
        assert not client.get(edge=get_edge_id("bad", SHOP))["found"]
        assert not client.get(vertex=("account", "bad"))["found"]
        assert not client.get(vertex=("account", "eve"))["found"]
