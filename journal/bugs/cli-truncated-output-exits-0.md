# Commands exited with 0 when their output could not be written

- Found by: independent client tester (model).
- How it showed: `raftgraph traverse > FILE` on a full disk left an empty file and no error.
- Cause: `PrintWriter` discards `IOException`.
- Fix: `Main` calls `checkError` for every command.
- Test: `MainTest.unwritableOutputIsAFailure`.
- Cost: None.
