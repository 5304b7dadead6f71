# Commands failed on a full non-blocking pipe

- Found by: independent tester (model).
- Showed as: Exit code 1 after 64 KiB of output.
- Cause: `FileOutputStream` throws for `EAGAIN`.
- Fix: `BlockingOutputStream` writes through the channel, which returns 0, and waits.
- Test: `test_command_waits_for_the_reader_of_a_full_non_blocking_pipe`.
