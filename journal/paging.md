# Pages that say when their list changed

Pages promise edge order, a constant cost and tokens that never expire. An edge that exists throughout is then missed or repeated in exactly one
case: its timestamp changes so that it crosses the end of a page before the next page is read. P11 forbids hiding that.

| Option | Why not |
|---|---|
| Return moved edges exactly once | A later page needs each edge's position at the first page. The shard would keep old positions without a limit, or the token would list the returned edges |
| Compare edge versions with the token | Both halves have the source shard's version, so those of in halves have no common order. It also needs a scan of the list |
| Compare the number of edges after the position | One move up and one down cancel out, and every delete or late insert is a false alarm |
| Read the log between the two pages | A change lacks the old timestamp, and the cost grows with the shard's write rate |
| Store the last change's index per list | A new snapshot format and a write per update, and every update of a hub's edge would be a false alarm |
| Refuse the token | A busy hub could never be paged to its end, although an approximate list is often enough |
| **Keep the latest moves in memory** | Chosen |

`EdgeMoves` is a ring buffer of 16,384 moves per replica, at most 512 KiB. At the user's rate (780 writes/s per shard, 15% of them new timestamps, two
halves each) that is about 70 s, by calculation. The store already finds the old record of each update, so a move costs one hash of the label and four stores.
The token has the log index of its page, and each later page makes one more call to the shard after its read. Doing that inside the expansion would save the call,
but add a branch to the operator of every risk check, and a filtered page reads in several rounds anyway.

Every doubt counts as a move: a token from before the replica's start or older than its buffer, or a follower behind either page. The flag stays in
the token, so a client that checks only the last page is right too.

With the answer forced to "no move", `PageChecker` failed 26 of 300 simulator seeds.
