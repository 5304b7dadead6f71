# Python logged "Event loop is closed" after an `AsyncClient` had closed

- Found by: a test of the reference page's programs, in one of four runs; traced by an independent tester (model).
- Showed as: An error in the `asyncio` log, from `PollerCompletionQueue._handle_events`. It recurred throughout 200 consecutive `asyncio.run` calls that each used one client. No request was affected.
- Cause: `close` cancels the client's calls. grpcio reports a cancellation at once, and completes the call's operations later, through a queue that all event loops share. If the call's loop has closed by then, the loop that reads the completion cannot forward it.
- Fix: grpcio has no API to await those operations, and nothing depends on them. The log filter for that queue's spurious wakeups now drops this record too, and both clients install it.
- Test: `test_liveness.py::test_closed_event_loops_cause_no_logged_error`.
