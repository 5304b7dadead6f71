"""Writes to a cluster, and records each acknowledged mutation in the model."""

import http.client
import itertools
import threading
import time
import uuid

from .graph_model import START_TIME_MS, GraphModel, MutationGenerator
from .processes import ApiError

BATCH_SIZE = 500
RETRY_COUNT = 100
RETRYABLE_CODES = {"OVERLOADED", "UNAVAILABLE", "NO_QUORUM", "OUTCOME_UNKNOWN", "PARTIALLY_APPLIED"}
CONNECTION_ERRORS = (OSError, http.client.HTTPException)


class Workload:
    def __init__(self, cluster, account_count):
        self.model = GraphModel()
        self.generator = MutationGenerator(account_count)
        self.acknowledged_writes = []
        self.unanswered_requests = []
        self._cluster = cluster
        self._cluster_time_ms = None
        self._lock = threading.Lock()

    def _create_request(self, mutations, fields):
        request = {"request_id": str(uuid.uuid4()), "mutations": mutations, "timeout_ms": 30_000} | fields
        return request | ({"first_attempt_time_ms": self._cluster_time_ms} if self._cluster_time_ms else {})

    def _record_response(self, request, response):
        with self._lock:
            self._cluster_time_ms = response["cluster_time_ms"]
            for mutation in request["mutations"]:
                self.model.apply_mutation(mutation)

    def send_with_retries(self, request):
        for remaining_count in reversed(range(RETRY_COUNT)):
            try:
                response = self._cluster.call_method("write", request)
            except ApiError as error:
                if error.code not in RETRYABLE_CODES or remaining_count == 0:
                    raise
                time.sleep(0.2)
            else:
                self._record_response(request, response)
                return response

    def write_mutations(self, mutations, **fields):
        mutations = iter(mutations)
        while batch := list(itertools.islice(mutations, BATCH_SIZE)):
            self.send_with_retries(self._create_request(batch, fields))

    def write_phase(self, name, edge_count):
        self.write_mutations(self.generator.create_edges(edge_count))
        self.write_mutations(self.generator.create_unusual_elements(name))
        self.write_mutations(self.generator.create_updates(edge_count // 20))
        for erase in (False, True):
            self.write_mutations([self.generator.create_vertex_delete(erase)])

    def start_writers(self):
        """Each thread writes to one node until its first error, and leaves that request unanswered."""
        threads = [
            threading.Thread(target=self._write_until_error, args=(index, node_id), daemon=True)
            for index, node_id in enumerate(2 * list(self._cluster.node_ids))
        ]
        for thread in threads:
            thread.start()
        return threads

    def _write_until_error(self, writer_index, node_id):
        counter = {"label": "counter", "key": f"writer-{writer_index}"}
        for number in itertools.count():
            edge = {"source": counter, "label": "live", "target": self.generator.accounts[number % 1000]}
            mutations = [
                {"put_vertex": {"vertex": counter, "increments": {"count": 1}}},
                {"put_edge": edge | {"key": str(number), "timestamp_ms": START_TIME_MS + number}},
            ]
            request = self._create_request(mutations, {})
            try:
                response = self._cluster.call_method("write", request, node_id=node_id)
            except (ApiError, *CONNECTION_ERRORS):
                self.unanswered_requests.append(request)
                return
            self._record_response(request, response)
            self.acknowledged_writes.append((request, response, number + 1))
