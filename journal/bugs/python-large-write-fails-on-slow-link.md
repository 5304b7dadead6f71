# A large Python write timed out on a slow link

- Found by: independent client tester (model).
- Shown by: a write of 4 MB at 500 KiB/s got `OUTCOME_UNKNOWN` after 30 s; a plain gRPC call took 7.4 s.
- Cause: the probe waited behind the upload, so the client took the node for silent and restarted the upload elsewhere.
- Fix: a retry extends the silence timeout by its upload time at 50 KB/s. A first attempt does not, so it still leaves a dropped connection after 1 s.
- Test: `test_write_succeeds_although_its_upload_exceeds_the_silence_timeout`.
- Cost: a connection that is dropped during a large retry is kept until that extension or the request's timeout ends, or its shard has a new leader.
