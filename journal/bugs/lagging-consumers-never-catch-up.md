# Consumers that had kept up fell further behind after an outage

- Found by: independent tester (model).
- Showed as: after 33 s away, 300 consumers read 0.2 s of log a second, until their tokens expired.
- Cause: a long queue shrank each read to 4 KiB, so the history cache held too little to be shared, and each subscription got less than its shard's write rate.
- Fix: a read grows with the fetches that it can serve and continues all of them, and the reader furthest behind overtakes the others. See [reconnect-storm](../reconnect-storm.md).
- Test: `ReconnectStormTest.readersWithTokensOfDifferentAgesShareAFewPassesOverTheLog`.
- Cost: while the history rate is the limit, the readers ahead of the last one share half of it.
