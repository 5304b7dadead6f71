# A node stopped beside nodes of 0.2.0

- Found by: independent deletion tester (model).
- Showed as: An upgraded node exited at its first clock sample.
- Cause: Peer messages had changed before the protocol version rose.
- Fix: The protocol version is 7, so such peers do not connect.
- Test: None of its own.
