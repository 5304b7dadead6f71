# A rebuilt shard refused new writes as earlier requests

- Found by: the simulator (`--focus RECOVERY --seed 112`).
- Showed as: `OUTCOME_UNKNOWN` for every new write, after a rebuild during a wrong clock and a restart.
- Cause: The rebuild had logged a time that retry time no longer reached.
- Fix: Every replica advances retry time past its shard's rebuild, as it does past its expiry watermark.
- Test: That seed, at the time; no scripted test.
