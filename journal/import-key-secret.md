# The secret in derived keys

## Problem

The key of a keyless row was an unsalted hash of its fields, so the key in an erasure's change confirmed a guess of them. But the key is also how a
repeated import recognizes a row: in the same cluster, after an upgrade, and in a copy made by a backup or an export.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| The batch name as the secret | Names such as `monday` are guessable |
| A random key, and a match by values | An edge that has changed is no longer recognized |
| A salt in a property or a vertex | It is in the stream, or changes the user's data |
| Exports and backups carry the secret | They need only the role `stream`, whose holder is the one who must not know it |
| A record of whether a label has only salted keys | Wrong once an export is imported into it |
| A traversal per row for its edges | Quadratic for a hub |
| **A MAC with the secret of `MERGE`, tags in the key, and a search for other key forms** | No new stored state, and the usual import reads no edges into the client |

A writer can fetch a secret that is derived from the cluster's. It could confirm a guess anyway, by importing it.

| The label has | The import | Cost |
|---|---|---|
| Only own keys of the batch | Derives every key | One scan on the servers |
| Keys of 16 bytes, as all unsalted ones are | Keeps each unsalted key that is stored | Also one `get` per row |
| Keys of the batch with another secret's tag | Assigns each such edge to one row with its timestamp and properties. A further row between the same vertices is refused while such an edge is left over, and so is a matched row with ignored columns | Two scans, three more passes, and the edges of each source once |
| Any edge, below feature level 2 | Cannot search by key on the servers, so it looks for such keys among the edges of each source, and continues as above if it finds one | One more pass, and the edges of each source once |
| Any edge, with `--batch legacy` | The same as for another secret's tag, and assigns the keys of 0.1.0 by their hash. It refuses a row that equals a left-over edge, which `--equal-values` may have matched | The same |

From feature level 2, the server refuses a keyless import that does not use the secret, because it would double salted rows.

## What remains

Keys that were stored without the secret still confirm a guess. A copy cannot tell a repeated row from one that differs only in its spelling, such as `12.50` and `12.5`, or lacks
a column that the first import ignored: the only trace is a MAC under a secret that it does not have. A tag of the spelling in the key would decide it, but would tell
the length of each number. So the import refuses such a row unless `--match-copied-rows` is given.
