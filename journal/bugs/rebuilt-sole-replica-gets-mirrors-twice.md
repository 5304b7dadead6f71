# A rebuilt shard with one replica streamed copied in halves twice

- Found by: independent tester (model), by reading `MirrorChannel`.
- Showed as: Edges that were written while their target shard was lost appeared twice in its stream after `admin force-leader`.
- Cause: The rebuild copies the source's outbox and adopts its last version. The channel had not sent that version, took it for one of [another history](foreign-version-blocks-mirrors.md), and rewound the target.
- Fix: The link records the highest version that has left it, in a batch or in a page for a rebuild.
- Test: `MirrorRewindTest.rebuiltSoleReplicaGetsNoCopiedMirrorAgain`.
