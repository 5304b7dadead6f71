# Readers that had just finished a snapshot delayed a live consumer

- Found by: `RelayedStreamTest`, after other changes had shifted its timing.
- Showed as: Over a slow link, a live consumer had not received a large change after 2 s, while consumers that had just read large rows received it.
- Cause: `LargeFetchQueue` served changes in the order of arrival. One change answers all waiting fetches at once, so the phase of each reader's heartbeat decided that order.
- Fix: Within rows and within changes, the subscription whose last large fetch, or else whose start, is the oldest goes first. None can starve, because each fetch moves its subscription to the end.
- Test: `RelayedStreamTest.largeChangeDoesNotWaitForAllReadersOfALargeRow`, unchanged.
