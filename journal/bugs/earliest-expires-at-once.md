# A start at `earliest` expired at once

- Found by: independent stream tester (model).
- Showed as: Up to 33 of 64 subscriptions got `TOKEN_EXPIRED` within 2 s, once retention had begun to delete.
- Cause: The stream started at the floor, which rises every 500 ms. Retention also ignored pins that were not applied yet.
- Fix: `LogPins` holds the floor for one lease, or until the stream has caught up. Renewing that pin was rejected: every stalled consumer would suspend the size limit for hours. Starts at one floor hold it for at most 5 leases together.
- Test: `StreamPinTest`.
- Cost: A leader round trip and two small entries per start. Deletion can be up to 5 leases late.
