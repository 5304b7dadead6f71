# `--server-home` could not run release 0.3.0

**Found by** the benchmark's maintainer, and later by two users of it. **Symptom:** `INVALID_ARGUMENT ... has the unknown field`, at three points of a run.

**Cause.** A node refuses unknown request fields. The launcher sent `PrepareInit.peer_addresses`, every consumer `explicit_release`, and every batched call `rank`.

**Fix.** The nodes of another release are initialized by that release's `admin init`. The client sends `explicit_release` only for a stream that may hold a snapshot,
and `rank` only to a node that reports `accepts_ranks`.

**Test.** By hand, with a rack restart. No automatic test has an older release's programs, so a new default request field can break this again.
