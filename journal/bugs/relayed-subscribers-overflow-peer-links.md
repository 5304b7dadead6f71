# Relayed subscribers of a large change displaced Raft messages

- Found by: independent consumer tester (model).
- Showed as: With 300 subscribers of 2 MB changes on a node without a replica, leaders moved and writes to other shards took up to 2.7 s.
- Cause: One change answers all waiting fetches at once. The replies overflowed the live link, which drops whole frames.
- First attempt: A reply with more than 64 KiB of changes uses the bulk link. No leader moved, but that link overflowed instead, and 17 streams ended with `UNAVAILABLE`.
- Fix: In addition, a replica answers `TOO_LARGE` until the fetch holds a slot of the `LargeFetchQueue`. In one run, no frame was dropped and no stream got `UNAVAILABLE`.
  A limit on all fetches would not work, because most of them wait for a change.
- Cost: A relayed batch above 64 KiB takes a second round trip, and is read twice. The fetch request has one more byte.
- Test: `RelayedStreamTest`. Without the queue, 55 of its 100 streams end.
- Not covered: Smaller replies use the live link without a slot.
