# Four settings accepted zero and then crashed the node

- Found by: independent tools tester (model).
- Showed as: `ArithmeticException` at `admin init`, with zero for `wal.file.size`, `log.segment.size`, `raft.heartbeat.interval` or `raft.election.timeout`.
- Cause: Sizes and durations had no minimum.
- Fix: These four refuse zero at start. Each other setting of `ofSize` or `ofDuration` that accepts zero ran with it on three nodes, and none crashed a node, so they still accept it. Some limits of zero make the requests that they limit fail, and with `peer.send_buffer_size: 0B`, `admin init` did not end in 15 s.
- Test: `ServerConfigTest.invalidOrUnsafeSettingIsRefused`.
- Cost: None.
