# `confirm-disk` accepted a WAL whose last frame was damaged

- Found by: the author of the command (model), who documented it.
- Showed as: In the simulator, a bit flipped in the last frame before a reboot. The confirmed replica lacked a saved write.
- Cause: Without a witness, the start took an incomplete last frame for a write that a power loss had interrupted.
- Fix: If any trace of the next frame exists, the replicas get the recovery reason of a damaged disk, which cannot be confirmed. The trace is its intact header, or a damaged one
  with the incarnation, or with the magic number and the sequence.
- Rejected: a second sync per group commit, as with one replica. It tells the two cases apart, but delays every write.
- Test: `FalseConfirmationTest.damagedLastWalFrameIsRefused`.
- Cost: If a power loss really tears a frame while another voter is down, the shard needs that voter or `force-leader`. How often disks tear a frame was not measured.
- Limit: A frame whose first sector is wholly lost leaves no trace. That disk equals a restored one.
