# The audit log

Nothing recorded who erased a vertex, changed the schema or forced a leader.

## Where it lives

| Option | Verdict |
|---|---|
| The metadata group | Not built. It would survive a lost disk. But `force-leader` and `init` run when that group has no leader, erasures would depend on it, and every node caches all its values |
| The log of the erasure's shard | Not built. Retention deletes it after a day, and admin calls have no shard |
| The node's ordinary log | Not built. It is not synced, and its size is not the node's to limit |
| Synced JSON Lines on the node that receives the call | Chosen. It works in every state of the cluster, and any shipper reads it. It is lost with its disk unless it is shipped |

## Decisions

- **A record precedes the action.** A record after it alone would miss an action whose node crashed before it answered. If the record cannot be written, the action is refused; another node can take it.
  The wait ends after 5 s, because an erasure that a stalled disk held for minutes could otherwise run long after its retry.
- **Five series of files.** With one, a caller without a token could displace the admin records even at a limited rate, and a bulk erasure could too.
- **Polls are sampled.** `backup --follow` and `verify` need the admin role and call continuously. A sync for each would slow them and drown the log. A new admin call is an action unless it is listed as a poll.
- **HMACs instead of hashes.** A SHA-256 of an email address is reversed by guessing. The request id is hashed too, because callers build it from the key.
- **No error messages.** A refused schema change quotes the keys of violating elements, which may be erased later.
- **Escaping is a pass over the finished line.** Jackson's `setHighestNonEscapedChar` was tried first, but `writeUTF8String`, which writes the strings of a message, ignores it.

Ordinary writes pay only for `ErasureDetector`, which reads the tags of a request and of its mutations. Its time was not measured. An action waits for two more syncs.
