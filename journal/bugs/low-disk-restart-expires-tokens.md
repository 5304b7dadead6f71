# A node that caught up on a low disk expired history

**Found by** an independent tester (model). A node returned with its disk below the reserve, caught up and led again. Two thirds of the changes expired on all replicas.

**Cause.** The automatic size limit counted copied entries as new writes, and measured only the local part of the log. Deletes on a full disk counted too.

**Fix.** The limit is suspended on a follower, on a leader that lacks retained history, and without spare space.

**Tests.** `EarlyDeletionTest.nodeThatCatchesUpOnALowDiskExpiresNoChange` and `deletesOnAFullDiskExpireNoChange`.

**Cost.** Deletes on a full disk no longer shorten the log. Lower the retention to free its space.
