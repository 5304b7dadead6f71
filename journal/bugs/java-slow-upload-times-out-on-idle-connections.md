# A slow Java upload timed out while it tried idle connections

- Found by: independent tester of fixes (model).
- Showed as: A write of 1 MB at 2 Mbit/s timed out in 4 of 4 runs.
- Cause: A regression of [the fix for NAT drops](java-large-write-fails-after-nat-drop.md), never released. A retry gets its upload time only on a connection that has received data since the first failure, so each idle connection cost about a second.
- Fix: A large retry replaces the stream of an idle connection, and so waits for the new stream's first response. The write then took 7.2 to 8.2 s in 3 runs, and one after a NAT drop still 3.1 to 3.3 s.
- Test: `ClientUploadTest.firstRetryGetsItsUploadTimeOnAnIdleConnection`.
- Cost: One round trip for such a retry. The first attempt on a slow link is still lost.
