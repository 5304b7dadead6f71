# An operator confirms a rebooted disk

## Problem

With one of three voters dead, a reboot of a second one stopped the shard, although two intact disks were running. The only way out was `force-leader`,
which gives up the dead node and all tokens of the shard. No rule can tell a reboot from a restored disk ([clean-stop.md](clean-stop.md)), but the operator can.

## Options

| Option | Verdict |
|---|---|
| Confirm after a timeout, or by a setting | A restored disk would lose saved writes with nobody asked |
| The command clears the `recovering` flag | It would also clear that of a wiped or rolled-back disk, whose loss the node knows |
| The command checks what the last start found | A reboot after a detected rollback finds only a missing witness |
| **The reason is stored, and only a missing witness is confirmed** | Chosen |

The reason is stored twice: in the first WAL frame of a start, and in the hard state that Raft then writes. Both keep a worse reason over a missing witness.
The flag of earlier releases has the value of the worse reason, so it is never confirmed.

A request names the node's witness generation, which each reboot changes. A copy that the network delays thus confirms no later disk.

## What a confirmation weakens

A stale witness is refused because every run with a new one was answered by all voters. A confirmed run skips the dead voter. That is safe after a reboot, which has destroyed
the old witness. After a move to another machine the old witness survives, and the dead voter would accept it, so the confirmation excludes moves.

A rebooted node may also have forgotten a peer's generation that its disk had not saved. It is confirmable only once half of the voters have answered its term query,
because their replies carry the generations.

## Planted faults

| Fault | Found by |
|---|---|
| A reboot replaces a worse reason | `DiskConfirmations`, in 9 of 40 seeds |
| Every reason is confirmed | None of 60 seeds at first, because a false confirmation rarely meets the only copy of a write. After the checker asked the replica itself, 10 of 12 |
| The witness generation is ignored | `ConfirmDiskTest` |

## Limits

- A node whose clock is behind its previous boot is refused like a stale witness, and is then not confirmable.
- A failed `fdatasync` deletes the witness, so it looks like a reboot. Nothing that was acknowledged depends on that sync.
- Without a witness, a damaged last frame of the WAL looks like a torn one, so [both are refused](bugs/confirm-disk-accepts-damaged-frame.md).
