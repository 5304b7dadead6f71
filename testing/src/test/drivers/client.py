"""Exercises Neo4j's Python driver for ExternalClientsIT.

Usage: client.py ADDRESS. It checks values and errors, prints "ready", and writes payments until a line
arrives on stdin. Then it writes 20 more, and prints how many were acknowledged.
"""

import datetime
import os
import select
import sys

from neo4j import GraphDatabase, bearer_auth
from neo4j.exceptions import AuthError, CypherSyntaxError, IncompleteCommit

address, token = sys.argv[1], os.environ["RAFTGRAPH_TOKEN"]
PAYMENT = """MERGE (a:account {key: 'python'}) MERGE (m:merchant {key: 'm-python'})
             MERGE (a)-[e:paid {key: $key}]->(m) SET e.amount = 1"""


def expect_error(error_type, action):
    try:
        action()
    except error_type:
        return
    raise AssertionError(f"expected {error_type.__name__}")


with GraphDatabase.driver(f"bolt+s://{address}", auth=("neo4j", "wrong")) as driver:
    expect_error(AuthError, driver.verify_connectivity)

with GraphDatabase.driver(f"bolt+s://{address}", auth=bearer_auth(token)) as driver, driver.session() as session:
    value = {"list": [1, -(2**63), 2.5, "é😀", None, True], "date": datetime.date(1969, 12, 31)}
    assert session.run("RETURN $value", value=value).single()[0] == value
    assert session.run("UNWIND range(0, 49999) AS n RETURN n").value() == list(range(50000))
    expect_error(CypherSyntaxError, lambda: session.run("RETRUN 1").consume())
    with session.begin_transaction() as transaction:
        path = transaction.run("CREATE p = (:a {key: 'python'})<-[:r {w: 1}]-(:b) RETURN p").single()[0]
        assert path.relationships[0].end_node["key"] == "python" and path.relationships[0]["w"] == 1
        transaction.rollback()
    assert session.run("MATCH (n:a {key: 'python'}) RETURN count(n)").single()[0] == 0

with GraphDatabase.driver(f"neo4j+s://{address}", auth=("neo4j", token), max_transaction_retry_time=60) as driver:
    payment_count = 0

    def write_payment():
        global payment_count
        parameters = {"key": f"p{payment_count}"}
        try:
            driver.execute_query(PAYMENT, parameters, database_="neo4j")
        except IncompleteCommit:
            # This driver does not retry a lost reply to COMMIT. The MERGE is safe to repeat.
            driver.execute_query(PAYMENT, parameters, database_="neo4j")
        payment_count += 1

    write_payment()
    print("ready", flush=True)
    while not select.select([sys.stdin], [], [], 0.01)[0]:
        write_payment()
    for _ in range(20):
        write_payment()
    count_query = "MATCH (:account {key: 'python'})-[e]->() RETURN count(e)"
    records = driver.execute_query(count_query, routing_="r", database_="neo4j").records
    assert records[0][0] == payment_count
    print(payment_count)
