# A duplicate with a higher `writer_epoch` did not fence the earlier run

- Found by: independent lifecycle tester (model).
- Showed as: A restarted job resent a request with epoch 2 and got success. The next write of epoch 1 was still applied.
- Cause: Only new requests passed `WriterFences`.
- Fix: A duplicate also raises the epoch before it is answered.
- Test: `WriterFenceTest.duplicateWithAHigherEpochFencesTheEarlierRun`.
