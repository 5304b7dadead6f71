# The names of erased properties stayed in snapshots

**Found by** an independent tester (model). A property was named after an e-mail address. After its vertex was erased, every later snapshot had the name.

**Cause.** A shard's first 4,096 property names enter an append-only dictionary, which each snapshot stored whole.

**Fix.** When retention expires a change that no scan has covered, the leader scans a frozen graph for unused ids, and logs them as retired
together with a checkpoint. A retired id stays readable, but new rows get another one. So it is safe if a write uses the name
during the scan, and a retired id that is unused stays unused. A snapshot omits the names of those, and is still the same on all replicas.

The other options were compared by reasoning only.

| Option | Obstacle |
|---|---|
| Omit unused names at a checkpoint, without a log record | Later entries may use the id, so a replica that replays them would assign other ids than one that kept running |
| Store a hash in place of an unused name | A card number or an address can be guessed from its hash |
| Count uses, and free an id in log order | Old snapshots have no counts, and every delete would have to read its row |
| Store no names in the dictionary | Every stored property grows by its name, and existing dictionaries remain |

**Tests.** `ErasureDeadlineTest.propertyNameIsGone`, `RetiredPropertyNameTest`.

**Cost.** About one scan per shard and retention time, which ends once it has seen every name. If one is unused, each replica also scans and
takes a checkpoint. A name that returns takes a new id; after 4,096 ids, names are stored inline. Labels stay in their dictionary.
