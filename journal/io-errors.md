# I/O errors, faults in mappings, and file descriptors

## Problem

Only a checksum mismatch counted as damage. `EIO` left the scrub silent and failed every start, a truncated snapshot halted the node,
and a lack of file descriptors was handled like a failed sync.

## Faults in a mapping

After `SIGBUS` in an `Unsafe` access, HotSpot skips the instruction and throws `InternalError` later. A test program on JDK 25 read a
truncated page once in every 200,000 reads, 200 times:

| Code | Caught around the read | Escaped | ns per read |
|---|--:|--:|--:|
| `try` around the load | 0 | 200 | 1.6 |
| The same, with a call of a native method inside the `try` | 200 | 0 | 23 |

So readers make that call. A verified read makes it only after a mismatch, which a skipped copy always causes. Prefetching verifies
nothing, and pays for it once per batch of loads and once per guessed header.

| Rejected | Reason |
|---|---|
| Catching the error at the top of the event loop | It may have interrupted any update |
| Probing the last page before each read | Misses an unreadable page, and races with the truncation |
| A signal handler that maps a zero page | Needs native code |

## File descriptors

The first plan treated `EMFILE` like a full disk. But a directory sync needs a descriptor too, and follows a rename, so a failure
there leaves a segment that the writer does not know. Waiting inside the file system layer adds no failure path: no event loop calls it,
and its callers already tolerate a slow disk.
