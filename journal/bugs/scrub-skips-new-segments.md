# The scrub reached new segments only after two passes

- Found by: the simulator (seed 710, a minority run).
- Showed as: A flipped bit in a recent segment was still there after the time of one pass.
- Cause: A pass listed a replica's segments when it began. One that was sealed later waited for the rest of that pass and nearly all of the next.
- Fix: At the end of a replica's list, the pass also verifies the segments that were sealed meanwhile.
- Test: `LogDamageTest.scrubPassVerifiesASegmentThatIsSealedDuringIt`.
