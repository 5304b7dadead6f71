import pytest
from local_cluster import TIMEOUT_MS, list_keys, run_secured_cluster, write_vertices

from raftgraph import Client, RaftGraphError


def test_tls_and_tokens_apply_to_requests_and_consumers(tmp_path):
    options = {"trusted_certificates": tmp_path / "secrets/ca.pem", "timeout_ms": TIMEOUT_MS}
    with run_secured_cluster(tmp_path) as (cluster, root_token):
        address = cluster.get_addresses()
        with Client(address, token=root_token, **options) as client:
            keys = write_vertices(client, "secure", range(8))
            assert list_keys(client.start_consumer(start="EARLIEST", follow=False)) == keys
            batches = client.start_consumer(start="EARLIEST", follow=False)
            assert {item["principal"] for batch in batches for item in batch.changes} == {"root"}
            read_token = client.create_credential(name="reader", roles=["ROLE_READ"])["token"]

        with Client(address, token=read_token, **options) as client:
            with pytest.raises(RaftGraphError, match="PERMISSION_DENIED"):
                write_vertices(client, "secure", [0])
            with pytest.raises(RaftGraphError, match="PERMISSION_DENIED"):
                client.start_consumer(start="LATEST")
            assert client.get(vertex=("secure", keys[0]))["found"]

        with pytest.raises(RaftGraphError, match="UNAUTHENTICATED"), Client(address, **options):
            pass
