# HTTP payments failed in `bench operations` without a fault

- Found by: the benchmark; up to 20 of 70,000 failed (`client-interfaces.md`), and it did not say why.
- Fix: The benchmark logs each kind of failure once. The server is unchanged.
- Evidence: one run with `--profile smoke --nodes 3 --cores 1 --threads 3 --scale 0.001 --concurrency 768 --duration 10s`, on a machine with a load
  average of about 45. Three HTTP passes had 79, 0 and 12 failures at 1,531, 3,408 and 3,692 payments/s, with the nodes at 2.9 to 3.0 of 3 cores.
  Only two errors appeared: `OVERLOADED`, and `UNAVAILABLE` for a read that passed its timeout, first seen while the JVMs were cold.
- Cause: The benchmark saturates the nodes on purpose. By the code, `RequestQueue` then defers a backlog, serves it newest first, and refuses what has waited
  for 1 s. The Java client retries such a refusal; the benchmark's HTTP sender does not. Both errors are documented as not applied.
- Not tried: serving in order. It would avoid these refusals in a closed loop, but make every request late under open-loop overload.
- See also: [the same refusals under open-loop load](refused-calls-starve-after-overload.md), with one run that served old requests first.
