# One sample of a full disk expired two thirds of a log at its limit

- Found by: developer (model), by reading the code.
- Showed as: In a unit test, the limit fell from 10,000 to 3,500 bytes.
- Cause: A log at its limit exceeds its target by the expired part of a segment, which counts as a lasting shortage. The bytes that were written after a
  restart, before the limit returned, stayed counted as deferred, although the log had since shrunk by them.
- Fix: The count is cleared once the limit reaches its target.
- Test: `AutoSizeLimitTest.oneSampleOfAFullDiskDoesNotShrinkALogThatHasReturnedToItsTarget`.
