# Neo4j's Python driver gave up on healthy nodes after one had died

**Found by** CI: `ExternalClientsIT` failed once. After the kill of one node, the driver reported `BrokenPipeError` for reads from all three, and dropped its routing table. The two healthy nodes logged nothing.

**Cause.** It is outside raftgraph. With Python 3.11.17 and OpenSSL 3.6.5, a write and then a read on a TLS socket whose peer has closed it make the next read of a healthy socket on that thread fail in the same way.
A script with two sockets and no database reproduces that every time. CPython does not clear OpenSSL's error queue before a read (its issues 81891 and 148594).

**Fix.** The test installs OpenSSL 3.3, with which the script passes. `docs/reference/drivers.md` warns users.

The next run failed for another reason: the kill fell between a `COMMIT` and its reply, and that driver raises `IncompleteCommit` instead of retrying. The test's program now repeats its `MERGE`, as users must. It still compares the count of payments.
