# A rebuild of the metadata group restored a shorter retention

- Found by: the author of the rebuild (model), from reading.
- Showed as: After `admin force-leader`, shards deleted changes that the acknowledged policy retained.
- Cause: The survivor's cache had missed the longer policy. Only TTLs were suspended.
- Fix: The rebuild also suspends retention, even if the cache has no override, until an operator sets it. The automatic size limit still applies.
- Test: `RetentionRebuildTest`.
- Cost: Erased data stays in the logs until then; `status` warns of it.
