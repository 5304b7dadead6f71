# Keeping an abandoned history from serving

Problem: after `admin force-leader`, nodes and files of the abandoned history could serve again. A tester showed two cases on real processes, and the README listed several more as known issues.

## Evidence of a majority

A node ignores a plan without it if it belongs to a majority. These rules for that evidence were compared:

| Rule | Paused, resumed alone | Paused, resumed together | Suspended with its clocks | Idle peers that share no shard |
|---|---|---|---|---|
| First contact 3 s ago, and not down (0.4.0; simulated) | Serves | Serves | Serves | A mistaken plan fenced 13 of 14 |
| No gap in the last 3 s (reasoned) | Stops | Stops | Serves | Counted without evidence |
| Replies to probes after the notice (reasoned) | Stops | Serves | Stops | Probed |
| Both (built; simulated) | Stops | Stops | Stops | None fenced |

A gap is 2 s. The failure detector's 150 ms would let a short pause and a mistaken plan stop a healthy cluster, and a node is left out of a plan only after 3 s of silence.
