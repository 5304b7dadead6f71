# `stream` saved tokens for lines that remained in a socket

- Found by: independent tester of the clients (model).
- Showed as: With a socket pair as standard output, as Node.js creates, the next run skipped 190 of 200 unread lines.
- Cause: `StandardOutput` counted bytes in a socket as safe once written.
- Fix: It waits until they have left the socket's queue (`SIOCOUTQ`), and fails if the reader closed with unread bytes.
- Test: `test_stream_command.py`.
