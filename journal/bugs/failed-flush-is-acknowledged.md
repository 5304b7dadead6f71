# A Java group member acknowledged the changes of a failed flush

- Found by: independent stream tester (model).
- Showed as: The next member got 0 of 100 changes.
- Cause: The release after the failure flushed again, which succeeded with nothing to store.
- Fix: `OutputFlusher` runs flushes in turn, and fails all after one has failed.
- Test: `ConsumerGroupIT`.
