# A Java callback that sent the next request after `OVERLOADED` overflowed the stack

- Found by: independent tester (model), with 500 closed loops and `setMaxInFlightBytes(100000)`.
- Showed as: `StackOverflowError` in a program that ran with the client of 0.3.0.
- Cause: To [bound memory](client-queues-results-without-bound.md), a refusal returned a failed future, whose callback ran inside the previous one.
- Fix: Refusals wait for the callback executor again, without their requests and within 16 MiB of their own. Only further ones complete on the calling thread. They cannot share `maxInFlightBytes`: refused loops exceed it by definition, and their refusals would keep the client full.
- Rejected: Deferring only inside the client's callbacks misses a loop whose first request is refused.
- Failed first: Submitted by the calling thread, refusals starved the results in a `ForkJoinPool`: no response in 4 s on real nodes. The I/O thread now submits both.
- Test: `ClientMemoryTest.callbackThatSendsTheNextRequestDoesNotRecurse` and `repeatedRefusalsDoNotStarveResponses`.
