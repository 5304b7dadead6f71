# Rolling upgrades

## The problem

Every upgrade up to 0.3.0 stopped all nodes. The hello accepted one protocol version, a node wrote its own formats from its first start, and startup converted snapshots.
About 90 message types were declared in 43 files, most with fields that one class wrote and another read. Nothing detected a duplicate id or a changed encoding.

## Where the level lives

| Option | Verdict |
|---|---|
| Negotiate a version per connection | Enough for messages. Entries and snapshots outlive a connection, and reach replicas through repair, so they need a decision of the whole cluster |
| Raise the level as soon as all nodes support it | No rollback after the last node, which is when a new release first carries all the load |
| One level in the cluster map, for all formats | Replicas learn of a map at different indexes, so their snapshots of one index would differ, and a repair mixes chunks of several holders |
| The map holds the level, and each group logs it with a checkpoint marker | Chosen. Entries and snapshots follow the log; messages and the node's own files follow the map |

A promise restricts only the node's own release. Refusing peers by the promised level would split the cluster if a finalization failed halfway, so a connection is judged by the active level.
It is judged by the higher level of the two maps: a node whose map is outdated must stay connected to fetch the new one.

The promise cannot survive the loss of the disk. A node that returns empty with the old release between its promise and the commit is therefore stopped by the map or by the logged level, whichever it gets first.
The logged level precedes every entry of a new format.

## Pinning the formats

| Option | Verdict |
|---|---|
| A record and a byte sample for each of about 110 messages | Half of them are empty or one number. A sample of a record also says nothing about a sender that bypasses it |
| Record the traffic of one simulator run | Any change of timing changes the bytes, so a diff would mean nothing |
| Declare each format in the catalogue, check the declaration against all simulated traffic, and pin the declaration | Chosen, with protobuf for control messages of several fields, and byte samples for the classes that encode by hand |

The check of declarations failed on its first run, rightly: three fields had been added to `PROBE` minutes earlier. It cannot see a swap of two fields of one type in a declared layout, or a change of meaning.
Declaring `INDEX_READ` showed that its type byte was the order in which handlers had registered. It is now a protobuf field number.

A first sample of the read operators passed a time bound that excluded every edge, so it pinned empty lists. Read a golden file before you trust it.

## Planted faults

`bin/simulate --focus UPGRADES`, at most 40 seeds. A run stops after 10 failures. The first version of the run changed releases only at random times. The second also delays one node's promise,
and meanwhile rolls a node back, wipes one or adds one. Its checker also looks for the promise files.

| Fault | Failed seeds, first version | Second version |
|---|---|---|
| The promise is not stored | 2 of 40 | 13 of 13 |
| The level is logged without a checkpoint | 13 of 13 | 13 of 13 |
| The level rises after the first promise | 2 of 40 | 11 of 18 |
| A node that was added meanwhile is ignored | 0 of 40 | 5 of 40 |
| An outdated node does not stop | 0 of 40 | 1 of 40 |

The wrong guess was that 139 finalizations under faults in 150 seeds had covered the protocol. The time between the promises and the commit lasts milliseconds.
The simulator's next release differs only in its range of levels, and it has no hello; `RollingUpgradeIT` and `PeerHelloTest` cover the formats and the hello.

## On real processes

`RollingUpgradeIT` compiles six edited source files and puts them first on the class path, so the product has no switch for it. A second checkout would add a Maven build to the test.
It restarts three nodes ten times under checked load, and took 39 to 67 s on a busy machine. One run had 50,774 operations, of which none failed.
With the snapshot format not bound to the level, it fails at the first rollback.
A node exited 100 to 135 ms after SIGTERM. Requests that began during a stop took at most about 210 ms, so none waited for an election timeout. The slowest, at 730 to 820 ms, met a newly started JVM.
