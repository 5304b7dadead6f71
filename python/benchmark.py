"""Usage: benchmark.py ADDRESS. Times the client on a disposable cluster, and checks its answers."""

import asyncio
import itertools
import random
import secrets
import statistics
import sys
import time
from collections.abc import Callable
from typing import Any

from raftgraph import AsyncClient, Client, put_edge

DURATION_S = 2.0
CONCURRENCY = 256
CARD_COUNT = 1000
EDGES_PER_CARD = 20
LABEL = f"paid-{secrets.token_hex(4)}"
PROPERTIES: dict[str, Any] = {"amount": 1250, "currency": "EUR", "channel": "web"}
NEW_KEYS = itertools.count()


def create_edge_id(card: int, key: int) -> Any:
    source, target = ("card", f"c{card}"), ("merchant", f"m{key % 100}")
    return {"source": source, "label": LABEL, "target": target, "key": str(key)}


def get_edge(client: Any) -> Any:
    return client.get(edge=create_edge_id(random.randrange(CARD_COUNT), 0))


def read_newest_edges(client: Any) -> Any:
    card = create_edge_id(random.randrange(CARD_COUNT), 0)["source"]
    steps = [{"labels": [LABEL], "limit": EDGES_PER_CARD}]
    return client.traverse(start=[card], steps=steps, result="EDGES")


def write_edge(client: Any) -> Any:
    edge_id = create_edge_id(CARD_COUNT + random.randrange(CARD_COUNT), next(NEW_KEYS))
    return client.write(mutations=[put_edge(**edge_id, properties=PROPERTIES)])


CHECKS: dict[Callable[[Any], Any], Callable[[Any], bool]] = {
    get_edge: lambda response: response["properties"] == PROPERTIES,
    read_newest_edges: lambda response: len(response["edges"]) == EDGES_PER_CARD,
    write_edge: lambda response: response["results"][0]["outcome"] == "CREATED",
}


async def measure_operation(client: Any, operation: Callable[[Any], Any], concurrency: int) -> None:
    latencies_s = []
    start_time, start_cpu_time = time.perf_counter(), time.process_time()

    async def send_requests() -> None:
        while (send_time := time.perf_counter()) < start_time + DURATION_S:
            response = operation(client)
            assert CHECKS[operation](response if isinstance(client, Client) else await response)
            latencies_s.append(time.perf_counter() - send_time)

    await asyncio.gather(*(send_requests() for _ in range(concurrency)))
    rate = len(latencies_s) / (time.perf_counter() - start_time)
    cpu_us = 1e6 * (time.process_time() - start_cpu_time) / len(latencies_s)
    print(
        f"{operation.__name__} {type(client).__name__} x{concurrency}: {rate:.0f}/s,",
        f"p50 {1000 * statistics.median(latencies_s):.2f} ms, CPU {cpu_us:.0f} us",
    )


async def run_benchmark(address: str) -> None:
    async with AsyncClient(address) as async_client:
        for card in range(CARD_COUNT):
            edge_ids = [create_edge_id(card, key) for key in range(EDGES_PER_CARD)]
            edges = [put_edge(**edge_id, properties=PROPERTIES) for edge_id in edge_ids]
            await async_client.write(mutations=edges)
        for concurrency, operation in itertools.product([CONCURRENCY, 1], CHECKS):
            await measure_operation(async_client, operation, concurrency)
    with Client(address) as client:
        for operation in CHECKS:
            await measure_operation(client, operation, 1)
        start_time = time.perf_counter()
        consumer = client.start_consumer(start="EARLIEST", labels=[LABEL], follow=False)
        change_count = sum(len(batch.changes) for batch in consumer)
        assert change_count == 2 * (CARD_COUNT * EDGES_PER_CARD + next(NEW_KEYS))
        print(f"consumer: {change_count / (time.perf_counter() - start_time):.0f} changes/s")


asyncio.run(run_benchmark(sys.argv[1]))
