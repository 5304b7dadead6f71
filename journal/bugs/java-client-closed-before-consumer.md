# A Java consumer outlived its closed client

- Found by: independent client tester (model).
- How it showed: Read in the code, then shown by the test: the consumer never completed, and its thread kept the JVM running.
- Cause: The I/O thread drops its timers when it ends, and the consumer would have noticed the close only in a retry timer.
- Fix: The consumer fails when that thread has terminated.
- Test: `ClientLivenessTest.consumerFailsWhenItsClientIsClosed`.
- Cost: None.
