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
