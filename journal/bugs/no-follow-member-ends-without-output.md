# A member that does not follow ended without the shards of crashed members

- Found by: independent client tester (model).
- Showed as: Just after one member per shard was killed, `stream --group --no-follow` exited with 0 after 0 of 100 changes.
- Cause: A surplus member causes no revocation, so `rebalancing` was false, and all of its zero shards had ended.
- Fix: `rebalancing` is also true while another owner has made no call since this member's first one. That corrects both clients, and their released versions.
- Rejected: Waiting for a shard, which would never end beside live members.
- Test: `GroupExpiryTest.memberWithoutShardsSeesRebalancingUntilASilentOwnerExpires`.
- Cost: Such a member's end, and Java's `getStarted`, wait for one heartbeat of each other owner, or for its session timeout.
