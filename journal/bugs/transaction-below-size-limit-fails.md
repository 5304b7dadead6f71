# A transaction of 5.5 MB was refused below its limit of 16 MiB

- Found by: a reviewer (model), by reading; an independent tester (model) reproduced it.
- Showed as: `LIMIT_EXCEEDED`, or with `allow_partial` 16 of 24 vertices stored.
- Cause: a shard's part is one write request, and had the limit of a client's request.
- Fix: such a part may have the 16 MiB that a shard accepts as the changes of one request. The sizes of all parts are checked before one is sent.
- Test: `CypherIT.atomicTransactionMayExceedTheSizeOfARequest`.
