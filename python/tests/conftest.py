import logging

import pytest
from local_cluster import TIMEOUT_MS, run_cluster

from raftgraph import Client


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with Client(cluster.get_addresses(), timeout_ms=TIMEOUT_MS) as client:
        yield client


@pytest.fixture(autouse=True)
def check_background_errors(caplog):
    yield
    records = caplog.get_records("call") + caplog.records
    assert [record.getMessage() for record in records if record.levelno >= logging.ERROR] == []
