# `stream` never ended after its reader shut down the socket

- Found by: independent reviewer (model).
- Showed as: With unread lines in a socket pair that was shut down but not closed, `stream --no-follow` still ran after 60 s.
- Cause: A shutdown keeps the queue and sets no error. `poll` returned `POLLHUP` at once, so `StandardOutput.waitUntilSent` spun.
- Fix: Bytes that are still unread after `POLLHUP` fail the command, as in a pipe. The next run prints them again.
- Test: `test_reader_that_shuts_down_its_socket_with_unread_lines_fails_the_stream`.
