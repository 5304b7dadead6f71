# `stream` saved the tokens of lines that its reader only buffered

- Found by: independent tester (model), from a report against a similar tool.
- Showed as: After `stream --resume-file | head -n 1`, the next run printed none of the other 11 changes.
- Cause: Bytes that had left the pipe counted as handled.
- Fix: [A pipe is refused, and `--exec` acknowledges by exit code](../stream-command-output.md).
- Test: `StreamOutputIT.pipeIsRefusedBecauseItsReaderCanLoseLines` and `onlyExitCodeZeroAcknowledgesABatch`.
