# The Java client ran out of memory under overload

- Found by: independent load tester (model).
- Showed as: `OutOfMemoryError` in a default client with a 1 GiB heap that was offered more reads than its callbacks completed.
- Cause: A request stopped counting toward `maxInFlightBytes` at its response, which then waited in the executor's unbounded queue. Refusals waited there too, so a caller never saw one at once.
- Fix: Waiting results count (`CallbackQueue`), a refusal completes its future on the calling thread ([once many wait](refusal-callback-recurses.md)), and a read's response is discarded with `OVERLOADED` while the waiting results alone exceed the bound. The same load now stays at about 242,000 incomplete futures.
- Python: Each result belongs to a waiting task of the caller, so there is no such queue. By reading, ended attempts piled up while a node answered probes but read no requests; they are now dropped.
- Test: `ClientMemoryTest`, `test_ended_attempts_do_not_stay_queued_while_a_node_reads_nothing`.
