# The Kafka connector

## Problem

Each team wrote its own bridge from the change streams to Kafka. A bridge must keep each shard's order, and must never skip a change when it restarts.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How does a shard stay in order? | Key by element and set the partition, which needs the topic's partition count; or key by shard | Key by shard. Partitions are filled less evenly, and the topic cannot be compacted |
| Where does a new connector start? | Connect stores an offset only after its record, by default up to 60 s later. A task that restarts in between resolves `latest` or `earliest` again, and skips changes after records that it has already published. Holding back records until the first offset is stored would close that, but outlasts the hold of `earliest` | Only starts that give the same result twice: a snapshot, which begins with a discard, or an absolute time |
| How does the offset of an idle or filtered shard advance? | Connect has no offset without a record | A heartbeat record every 10 s, if the token has changed |
| When may a snapshot be released? | `SourceTask.commit` does not say which offsets were stored. In Kafka 4.4's `WorkerSourceTask` it also runs while records are unacknowledged | Each offset has a record count, and the task reads its offsets back while a release waits |
| What if the filter changes? | The same silent gap as in consumer groups | The offset names its filter, and another one is refused |

## Speed

Wrong guess: that a map without a schema costs about as much as text. Four tasks were slower than one (75,000 against 103,000 records/s). The profile had 35% of the worker's CPU in
`ConnectSchema.schemaType`, which `JsonConverter` calls for each key and value, and 20% in contended monitors. Larger producer batches and compression changed nothing (72,000).
JSON text from the connector avoids that call; the figures are in `docs/performance.md`. A `Struct` would too, but cannot hold properties without a schema.

`map` stays the default, because it works with the converter that most workers have.
