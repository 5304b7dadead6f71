# Unread console files made a node refuse callers with tokens

- Found by: an independent tester (model), by reading the code.
- Showed as: With a heap of 20 GiB, about 1,250 connections without a token that did not read a console script made Cypher requests fail with `OVERLOADED`.
- Cause: Those responses counted against the node's send budget of at most 512 MiB. Their own limit is 1/32 of the heap, which can be larger.
- Fix: Responses on a connection that has not authenticated count only against their own limit.
- Test: `HttpConnectionTest`.
