# An HTTP response after a half-close ended with the send buffer

- Found by: independent tester of the operator's tools (model).
- Showed as: An 8 MB response ended after 3.9 MB, in 11 of 11 runs, only with epoll.
- Cause: By its bytecode, Netty 4.2.21 and 4.2.22 remove a socket without awaited events from epoll, but keep its state as added. The next wait for writability then fails.
- Fix: `HalfCloseEpollHandler` keeps such a socket registered, edge-triggered so that a hangup does not spin the loop.
- Test: `ApiIT.halfClosedConnectionReceivesMoreThanItsSendBuffer`.
