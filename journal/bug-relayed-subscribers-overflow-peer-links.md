# Relayed subscribers of a large change displaced Raft messages

- Found by: independent consumer tester (model).
- Showed as: With 300 subscribers of 2 MB changes on a node without a replica, leaders moved and writes to other shards took up to 2.7 s.
- Cause: One change answers all waiting fetches at once. The replies overflowed the live link, which drops whole frames.
- Fix: A reply with more than 64 KiB of changes uses the bulk link. In one run, no leader moved and the slowest write took 0.19 s.
- Test: `RelayedStreamTest`.
- Open: The bulk link overflows instead, and repairs share it. In that run 17 streams ended with `UNAVAILABLE`, and had to resume from their tokens.
  A full fix needs flow control between the nodes, or one fetch for all subscribers of a node.
