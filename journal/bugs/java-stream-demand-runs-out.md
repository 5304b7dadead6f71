# Java streams stopped after 2^31 messages

- Found by: independent client tester (model).
- How it showed: Read in the code; it takes days to months of load.
- Cause: `BatchStream` and `NodeCall` requested `Integer.MAX_VALUE` messages once, and grpc-java counts that down.
- Fix: Each message requests another.
- Test: `ClientLivenessTest.batchStreamReplacesTheDemandThatEachMessageUses`. `NodeCall` has the same line and no test of its own.
- Cost: None.
