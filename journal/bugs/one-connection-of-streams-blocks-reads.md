# One connection's stalled streams blocked other clients' reads

- Found by: independent stream tester (model).
- Showed as: 60 of 60 gets of another client got `OVERLOADED`.
- Cause: Streams were charged to the node's budget instead of their connection's.
- Fix: gRPC streams use the connection's budget. Each HTTP stream is its own connection, so very many can still fill the node's.
- Test: `UnreadResponsesIT`.
