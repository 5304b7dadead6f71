# What acknowledges a line of `raftgraph stream`

The command saved a token once its lines had left the pipe. `head -n 1` takes 12 lines in one read and handles one, so the next run
[skipped 11](bugs/pipe-reader-exit-skips-changes.md). A pipe carries no evidence of processing.

| Option | Result |
|---|---|
| Save only if the reader still has the pipe open some time later | A guess: a reader can buffer for any time before it fails |
| Never save for a pipe | Each run repeats everything without a word, until the token expires |
| Refuse a pipe or socket with `--resume-file` or `--group` | Chosen. It breaks such scripts of 0.3.0 with a message that names the alternatives |
| `--exec`, one command per batch of the stream | A process per shard every 10 ms |
| `--exec`, one command at a time with all lines that have arrived | Chosen. Batches grow with the command's duration, to about 1 MiB |

`--acknowledge-on-read` keeps the former behaviour for readers that may lose lines, such as a pager or a log collector.

A resume file stores its filter, and a sibling file holds its lock, because each save replaces the file itself. A narrower filter is refused like a
wider one: its tokens pass changes that the former filter would have printed.
