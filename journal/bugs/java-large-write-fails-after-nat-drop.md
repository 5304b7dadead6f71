# After a NAT drop, a large Java write timed out

- Found by: independent client tester (model).
- Showed as: After all connections of an idle client were dropped silently, a write of 600 KB got `OUTCOME_UNKNOWN` after 10.2 s on a healthy cluster.
- Cause: A regression of [the fix for slow uploads](java-upload-fails-on-slow-link.md), never released. The retry went to another dropped connection, where its upload time of 12 s delayed the probe beyond the timeout.
- Fix: A retry gets upload time only on a connection that has received data since the call's first failure. The write then took 3.1 s, in 3 of 3 runs.
- Test: `ClientUploadTest.retryOfALargeWriteLeavesDroppedIdleConnections`.
- Cost: On a slow link, a large write lost about a second on each idle connection that it tried, until [the next fix](java-slow-upload-times-out-on-idle-connections.md).
