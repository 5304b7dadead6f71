# The names of erased properties stay in snapshots (open)

**Found by** an independent tester (model). A property was named after an e-mail address. After its vertex was erased, every later snapshot had the name.

**Cause.** A shard's first 4,096 property names enter an append-only dictionary, which each snapshot stores whole.

**Why it is open.** The options were compared by reasoning; none was built.

| Option | Obstacle |
|---|---|
| Omit unused names at a checkpoint | A checkpoint copies unchanged vertices unparsed. Later entries may also use the id, so a replica that replays them would assign other ids than one that kept running |
| Count uses, and free an id in log order | Old snapshots have no counts, and parallel replay relies on the dictionary being append-only |
| Store no names in the dictionary | Every stored property grows by its name, and existing dictionaries remain |

**Test.** `ErasureDeadlineTest.propertyNameIsGone` is expected to fail.
