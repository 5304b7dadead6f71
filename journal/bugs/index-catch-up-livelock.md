# An index node behind a slow link never caught up

- Found by: independent tester (model).
- Showed as: behind 40 Mbit/s, it accepted 28 MB of 138 MB in 151 s, while its link carried 742 MB.
- Cause: every shard fetched a page at once, with a fixed timeout and two repeats, so late replies filled the link. Also, every probe of a lagging part asked all replicas again for the entries that they keep for reports.
- Fix: `PageFetcher` asks one replica at a time, within the `SourceWindow` of repair, and times out only without progress. That alone took 94 s and 434 MB. A part now also asks for a retransmission once per round trip, and for no entries while it fetches a backlog: 41 s and 142 MB (one run each).
- Test: `IndexTransferTest.buildBehindASlowLinkUsesTheLinkForProgress`, `reportsDoNotRepeatABacklogWithEveryProbe`.
- Cost: a page moves from a silent replica to the next after 3 s instead of 1 s, and later if that node has been slow. Nodes that are known to be down are asked last.
