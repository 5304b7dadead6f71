# A version from another history made a target skip or refuse mirrors

- Found by: the author of the rebuild (model), from reading.
- Showed as: With one replica on a restored disk, an acknowledged edge had no in half. If 0.3.0 had stored a link's last mirror from a losing concurrent override with a higher epoch, every edge write on that link got `OUTCOME_UNKNOWN`.
- Cause: Mirrors no longer carry terms, so the target compared the new versions with one that the source's history had never assigned.
- Fix: With one replica, and after a refusal, the leader asks for the target's last version and confirms its own leadership. If that version is above all that it inherited or sent, one batch at a time names it as foreign, and the target rewinds to the last acknowledged mirror. Rejected: a term per link as in 0.3.0, which logs a system value per link and election in every cluster.
- Test: `MirrorRewindTest`. The link of 0.3.0 is injected, not made by that release.
- Cost: One byte per batch; with one replica, one round trip per link and term. The rewind can repeat in-half changes in the target's stream: the untrimmed ones, or those of a resent first batch that ends exactly at the foreign version.
- Second fix: If the restored node restarted before it had reached the target, it took the mirrors of its previous process for sent, and they got no in halves. From feature level 2, a link that has waited
  for its target's version logs the highest version that it may have sent (`UnverifiedLinks`), and deletes that record before it sends. Only a shard with one replica does so, and a link whose target answers at once logs nothing.
  Refusing edges until the target has answered was rejected, because it fails writes with `wait_for: SOURCE`. A restart within 0.5 s of the first such edge still misses the restore, and one just after the rewind repeats its changes.
