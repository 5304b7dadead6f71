# `FALLING` followed equal timestamps of -2^63

- Found by: independent query tester (model).
- Showed as: A path of two edges with that timestamp.
- Cause: Its rank was the largest integer, so the next rank saturated.
- Fix: Falling ranks are one lower. No timestamp is 2^63-1, so nothing overflows.
- Test: `QueryBoundaryTest`.
