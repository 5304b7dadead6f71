# Cluster time under clock errors

Cluster time was the lower median of the wall clocks at each instant. Two of three clocks, ahead for 9 s, made the leaders log an
outcome expiry in the future, and every later write was refused as an old retry, also after restarts. With one node down, the lower median
of two clocks was the one that was behind. The simulator missed both: its jumps stayed below the deduplication window.

| Option | Verdict |
|---|---|
| Only stop refusing writes | The jump has by then deleted live edges, log entries and outcomes |
| Expire by the minimum of all clocks | One clock that is behind stops expiry, and a jump of all clocks still deletes |
| Replicate time through the metadata group | Writes would depend on that group, and an idle cluster would never stop logging |
| Send a retry's age instead of its time | An attempt that waits in a paused node's socket does not age |
| Advance with the monotonic clock, step late, and delete by a second time that follows still later | Chosen |

The options were compared by reasoning. Details that the first draft lacked:

- One delay is not enough. A suspended machine looks like a forward jump, so timestamps must follow soon (1 minute). Deletes are irreversible and can wait (10 minutes).
- "Follow the median of the peers' cluster times" never steps: the first node to step is pulled back by the others. A node now adopts only a time that the wall clocks support.
- A restart of all nodes during a jump looks like a long downtime. The shard's logged time could bound expiry, but not after a second restart within the jump. Hence the unsynced `clock` file.
- Logged time must be able to go back. Otherwise, after a jump of a year, no outcome expires for a year and the shard ends in `OVERLOADED`. The log format is unchanged: an expiry
  record lowers the limit only if the limit exceeds its entry's time, which no earlier log contains.

The simulator then found a doubled write. A majority had restarted with clocks a year behind and logged outcomes with that time, and a node with a correct
expiry time expired them at once. A leader now also keeps each outcome until it has held it for the window by its own monotonic clock, so P9 depends on no
wall clock. The price is up to twice the outcomes' memory for one window after a leader's restart.

A segment's time index stays monotonic, because that protects the log when logged time is reset to a clock that is behind. While the index ends in the
future, `from_time_ms` scans the entries' own times (`LoggedTimeSearch`), and retention uses the monotonic clock (`EntryAges`).
`ClockErrorTest` has the cases.

## Retries by a time that cannot go back

Cluster time can step back, and the shard's expiry limit went back with it. Two patches, `AttemptTimeSkew` and `RepeatedTimeRange`, covered
steps up to one window; a larger one still applied a retry twice. One rule replaces them: a shard keeps an outcome until its watermark reaches the
request's time, refuses every time that the watermark has reached, and never lowers it. Safety then needs no clock. New writes need a time that
stays above the watermark.

| Source of a request's time | Verdict |
|---|---|
| Uptime in a new field, with `first_attempt_time_ms` as best effort (the first design) | Programs written for 0.3.0 would lose the protection that they had, and a downtime would not age a retry |
| The same, with a second watermark for `first_attempt_time_ms` | Safe, but after a step back by a day it refuses those programs for a day |
| The maximum that cluster time has ever reached | Each slew and the fastest monotonic clock would move it ahead for good |
| Retry time: cluster time, but at 0.9 times the speed instead of going back, reported as `cluster_time_ms` | Chosen. No field changes, and earlier clients and stored outcomes are covered |

The options were compared by reasoning. The price: after a step back by a day, `cluster_time_ms` is ahead of commit times for ten days, and a client that
takes `first_attempt_time_ms` from its own clock is refused for most of them.

- Subtracting the window from retry time would refuse all running requests at a forward step. `DelayedRetryTime` is what the process saw one window ago.
- Peers adopt each other's value minus 2 ms. Otherwise rounding could add 1 ms per exchange.
- A time in the future must delay all later outcomes, because the table expires in log order. Over one window ahead, it is now refused instead of ignored.
- The clients no longer guess whether a reported time is outdated. A node that finds a request too old on arrival sends it to the shards as a mere look-up,
  and answers with one fixed error. If no earlier attempt was ambiguous, the client takes a new time. A shard's own refusal could not allow that: another
  shard may have applied its part.
- The estimate that most of `ClusterClock` would go was wrong. Its median, steps and delays serve commit times and deletion, and stay.

`RetryUnderClockFaultsTest` resends increments under steps and restarts of all nodes, with and without the file `clock`. All 6 seeds fail without the
`OUTCOME_TIME` record. A busy shard logs that record at most once per second.
