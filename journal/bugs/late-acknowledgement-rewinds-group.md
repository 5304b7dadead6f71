# A late acknowledgement moved a group back, or past the rows of a new snapshot

- **Found by:** a tester (the move back, with a paused node) and a reviewer (the skipped rows).
- **Showed as:** a delayed acknowledgement of `SNAPSHOT_BEGIN` replaced a confirmed, later token, and 100 rows repeated. A late token of a former stream could replace that of a new snapshot.
- **Cause:** the order of tokens was inferred from their pins, and a token after the catch-up names none.
- **Fix:** every token of a new snapshot's stream carries its run, which comes first in the order. See [group positions](../group-positions.md).
- **Tests:** `StreamPinTest.lateStartOfANewBootstrapDoesNotReplaceTheTokenAfterIt` and `lateTokenOfAConcurrentStreamDoesNotReplaceANewBootstrap`, `GroupRunTest`, and the restarts of `GroupShardConsumer`.
