"""Usage: scoring_service.py ADDRESS. Saves and scores the transfers on standard input."""

import json
import sys
import time

from raftgraph import Client, put_edge

if len(sys.argv) != 2:
    sys.exit(__doc__)
with Client(sys.argv[1]) as client:
    for transfer in map(json.loads, sys.stdin):
        payer, payee = ("account", transfer["payer"]), ("account", transfer["payee"])
        key, amount = transfer["id"], {"amount": transfer["amount"]}
        edge = put_edge(source=payer, label="transfer", target=payee, key=key, properties=amount)
        client.write(mutations=[edge])
        from_ms = int(1000 * (time.time() - 24 * 3600))
        received = client.traverse(
            start=[payee],
            steps=[{"direction": "IN", "labels": ["transfer"], "from_ms": from_ms}],
            result="AGGREGATES",
            aggregates={"count_vertices": True, "sum": ["amount"]},
        )["aggregates"]
        score = received["count_vertices"] + received["sum"]["amount"] // 10_000
        print(json.dumps({"id": key, "score": score}), flush=True)
