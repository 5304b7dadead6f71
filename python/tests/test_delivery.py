"""The order in which a consumer delivers the batches of its shards."""

import asyncio

from raftgraph._delivery import Delivery, DeliveryQueue


def create_deliveries(shard, batch_count, batch_bytes):
    return [Delivery(shard, bytes(batch_bytes), lambda: None) for _ in range(batch_count)]


def create_queue(deliveries):
    queue = DeliveryQueue()
    for delivery in deliveries:
        queue.add_delivery(delivery)
    return queue


def take_deliveries(queue, batch_count):
    async def take_all():
        return [await queue.take_next(queue.current) for _ in range(batch_count)]

    return asyncio.run(asyncio.wait_for(take_all(), 10))


def test_backlog_delays_another_shard_by_one_batch():
    backlog, other = create_deliveries(0, 8, 65_000), create_deliveries(1, 1, 100)
    assert take_deliveries(create_queue(backlog + other), 9) == backlog[:1] + other + backlog[1:]


def test_small_batches_keep_their_order_of_arrival():
    deliveries = create_deliveries(0, 100, 200) + create_deliveries(1, 1, 50)
    assert take_deliveries(create_queue(deliveries), 101) == deliveries


def test_heartbeat_replaces_the_end_of_a_backlog():
    backlog, (heartbeat, replacement) = create_deliveries(0, 2, 70_000), create_deliveries(0, 2, 50)
    queue = create_queue([*backlog, heartbeat])
    assert queue.replace_delivery(heartbeat, replacement)
    assert take_deliveries(queue, 3) == [*backlog, replacement]


def test_discarded_shard_loses_its_backlog():
    queue = create_queue(create_deliveries(0, 8, 65_000))
    queue.discard_shard(0)
    (later,) = create_deliveries(0, 1, 65_000)
    queue.add_delivery(later)
    assert take_deliveries(queue, 1) == [later]
