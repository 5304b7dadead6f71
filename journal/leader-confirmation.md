# ReadIndex at the leader, or confirmation by the coordinator

Barrier reads replaced both designs (`barrier-reads.md`).

With ReadIndex every hop waits for a round trip from its leader to a follower. The alternative lets leaders answer at once,
while the coordinator collects the voters' terms (docs/internals/queries.md). Both are built: `query.leader_confirmation`.

A third design sends the collected terms with later hops as proof. It was not built: first hops would still drive
ReadIndex rounds, so the probes would only add messages.

## Measurements

`bench payments --profile box --nodes 3 --shards 16 --consumers 75 --scenario steady`, scale 0.002 (0.005 at 12,000/s), ZGC,
one 8-core VM that also ran the generator, 15 s, alternating runs. No run had a violation.

| Payments/s | Figure | `read_index` | `coordinator` |
|--:|---|---|---|
| 6,000 | Check p50, ms | 14.8, 15.8, 11.9 | 8.1, 11.6, 14.1 |
| | Write p50, ms (shows the machine's noise) | 12.4, 13.7, 10.2 | 11.3, 15.0, 16.6 |
| | Check p50 over write p50 | 1.20, 1.15, 1.16 | 0.71, 0.77, 0.85 |
| | Check p99, ms | 86, 125, 189 | 70, 194, 180 |
| | Server CPU per payment, µs | 707, 706, 696 | 724, 706, 728 |
| 9,000, profiled | Check p50, ms; CPU, µs | 31.2; 496 | 24.8; 497 |
| 12,000, saturated | CPU, µs | 398 | 419 |

## Conclusion

The coordinator lowers the median check by about a third relative to writes, does not change the tail measurably, and
costs 0 to 5% more CPU. The expected CPU gain did not appear. ReadIndex rounds travel on appends that are sent anyway, while probes are
extra messages and a waiting response is loaded into the cache once more.

It should gain more where a round trip takes a millisecond or longer. At 30 nodes a busy loop has up to 29 probes in flight,
each answered with about 7 terms. Neither was measured.

Accepting a report that is older than the request makes `ReadConsistencyTest` return a stale value, so the test covers the
rule that safety depends on.

## The default

`coordinator` is the default. With bound loops the median check fell from 8.2 to 4.3 ms on one machine (one run each), and
from 63 to 26 ms on six machines (`fleet.md`).
