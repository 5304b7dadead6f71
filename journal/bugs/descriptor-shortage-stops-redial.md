# A node never redialed after EMFILE

- Found by: fault tester (model).
- Cause: The close future of a socket that was not created never completes.
- Fix: A failed connect also ends the attempt.
- Test: `PeerDialFailureTest`.
