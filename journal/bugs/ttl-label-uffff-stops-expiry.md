# A TTL on a label that starts with U+FFFF stopped expiry

**Found by** an independent tester (model). No edge of any label expired.

**Cause.** The cache's prefix search ended at the prefix plus U+FFFF, so it omitted that TTL.

**Fix.** The search compares prefixes.

**Tests.** `ErasureDeadlineTest.ttlAppliesToALabelThatStartsWithTheLastCharacter`.

**Cost.** None.
