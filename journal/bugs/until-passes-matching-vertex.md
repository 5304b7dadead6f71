# An `until` search passed through a matching vertex

- Found by: independent query tester (model).
- Showed as: A path through a blocked account when `min_hops` was 2.
- Cause: `until` was evaluated only from `min_hops` on. `PathSearchModel` had the same mistake.
- Fix: Every hop evaluates it.
- Test: `QueryBoundaryTest`, `QueryModelTest`.
- Cost: One lookup per hop below `min_hops`.
