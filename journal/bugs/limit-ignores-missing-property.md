# A limit with a misspelled property accepted any amount

- Found by: independent tester (model).
- Showed as: 5 of 5 payments of 50,000 were created under `max_sum: 10000` with `"property": "Amount"`.
- Cause: An absent property counted as 0, also in the put's own edge.
- Fix: A put whose edge lacks the property of its own `max_sum` gets `INVALID_ARGUMENT`. It uses an existing rejection code, so no format changes.
- Test: `WindowLimitTest.putWithoutThePropertyOfItsLimitIsRefused`.
- Cost: A program that sends `max_sum` with edges that have no amount must omit it there.
