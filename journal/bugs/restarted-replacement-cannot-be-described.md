# `replace-node` failed for a replacement that had been restarted

- Found by: independent operations tester (model).
- Shown by: with TLS and tokens, a replacement with the old id on a new host answered `DescribeNode` with `UNAVAILABLE` until it was wiped. So did one that started while the cluster had no majority.
- Cause: the node stopped asking its seeds once it had stored the map. The [admin tokens that they report](replace-node-refused-with-tls.md) are only in memory, and a seed with unconfirmed credentials reports none.
- Fix: a node polls its seeds until it has loaded the credentials.
- Test: `CertificatesIT.replaceNodeMovesANodeIdToAnotherHost` with two starts.
- Cost: until then, one connection to each seed every 500 ms, as for an empty node.
