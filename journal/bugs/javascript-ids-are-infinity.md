# The JavaScript driver read integer ids as `Infinity`

- Found by: an independent tester (model).
- Showed as: with `disableLosslessIntegers`, all of 20 nodes had the same `identity`.
- Cause: ids were hashes of 63 bits, and that driver maps integers above 2^53 to infinity.
- Fix: ids have 53 bits.
- Test: `ExpressionTest.idIsExactAsADouble`.
- Cost: every id changes. Among 100,000 elements of one result, two collide with a probability of 6 × 10^-7.
