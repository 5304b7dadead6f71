from local_cluster import SHARD_COUNT, list_keys, write_vertices


def test_latest_without_follow_returns_a_start_token_for_every_shard(client):
    tokens = {b.shard: b.token for b in client.start_consumer(start="LATEST", follow=False)}
    assert len(tokens) == SHARD_COUNT

    keys = write_vertices(client, "start-tokens", range(40))

    consumer = client.start_consumer(tokens=tokens, labels=["start-tokens"], follow=False)
    assert list_keys(consumer) == keys
