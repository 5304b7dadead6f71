"""The limits on retries and on moves between replicas starve no request and no consumer."""

import asyncio
import random

from raftgraph import AsyncClient, RaftGraphError, put_vertex
from raftgraph._dispatcher import Dispatcher
from raftgraph._subscription import MoveLimiter


def test_refused_write_behind_a_backlog_resumes_once_others_succeed(cluster, monkeypatch):
    wait_for_outcome = Dispatcher._wait_for_outcome
    refusals = [RaftGraphError("OVERLOADED", "scripted")]

    async def refuse_once(dispatcher, attempt, node):
        outcome = await wait_for_outcome(dispatcher, attempt, node)
        return refusals.pop() if refusals else outcome

    async def run_writes():
        async with AsyncClient(cluster.get_addresses(), timeout_ms=60_000) as client:
            mutations = [put_vertex(vertex=("paced", "a"))]
            refused = asyncio.ensure_future(client.write(mutations=mutations))
            while not refused.done():
                await (asyncio.sleep(0.01) if refusals else client.write(mutations=mutations))
            await refused

    monkeypatch.setattr(Dispatcher, "_wait_for_outcome", refuse_once)
    # The pacing delay in ms that a backlog of 100,000 requests can give.
    monkeypatch.setattr(random, "uniform", lambda low, high: low or 100_000)
    asyncio.run(run_writes())


def test_earlier_moves_do_not_keep_a_subscription_on_an_isolated_node():
    limiter = MoveLimiter()
    seconds = [second for second in range(96) if limiter.try_move(second, False)]
    assert seconds == [0, 1, 3, 7, 15, 31, 63, 95]
    for second in range(95, 100):
        assert limiter.try_move(second, True)
        assert not limiter.try_move(second + 0.9, True)
