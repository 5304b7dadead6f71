# The Java client could not upload over a slow link

- Found by: independent client tester (model).
- Showed as: At 500 KiB/s, `write` of 4 MB and `import` of 5 MB both got `OUTCOME_UNKNOWN` after 30 s.
- Cause: The probe waited behind the upload and timed out after 800 ms. That cancelled the stream, and each retry had the same timeout.
- Fix: The probe starts only after the unanswered large retries have had their upload time at 50 KB/s. The write then took 15 s and the import 17 s.
  First attempts and requests below 16 KiB add no time, so they leave a paused node as before, at any rate.
- Rejected: A longer probe timeout. Once the channel has replaced the connection, a probe succeeds at once, and that also cancels the stream.
- Test: `ClientUploadTest`.
- Cost: A connection that becomes silent during a large retry keeps all its calls until that time or their timeout ends, or their shard has a new leader.
