# A repair over a slow link never ended

- Found by: independent repair tester (model).
- Cause: A fixed window put more than 3 s of replies on the link. They timed out, and their retries queued behind them.
- Fix: `SourceWindow` adapts the requests in flight and their timeout, per loop and source.
- Test: `RepairProgressTest`.
