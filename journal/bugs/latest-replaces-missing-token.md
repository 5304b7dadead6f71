# A restart at `latest` skipped the changes of shards without a stored token

- **Found by:** a tester who compared bug reports of other systems.
- **Showed as:** a Python consumer stored the tokens of the batches that it handled, and restarted with them and `start="LATEST"`. It received only the changes of the shards that had a token.
- **Cause:** `start` applied to every shard without a token, and was resolved again. Java had the same rule, and a relative time has the same effect.
- **Fix:** with `latest` or a time, both clients accept tokens for all shards or for none. `resolveStartTokens` and `resolve_start_tokens` return all of them.
- **Tests:** `consumer-scenarios.json`, in both clients.
