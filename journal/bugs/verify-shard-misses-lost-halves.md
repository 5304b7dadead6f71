# `verify --shard` passed although that shard had lost edge halves

- Found by: independent operations tester (model).
- Cause: The check started only from halves that the shard stores.
- Fix: The other shards check their halves that point to a selected shard.
- Cost: `--shard` scans all shards, unless `--replicas-only` is given.
- Test: `MirrorFailureIT`.
