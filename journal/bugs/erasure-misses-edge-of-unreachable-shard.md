# An acknowledged erasure left an edge that arrived later

- Found by: independent query tester (model).
- Showed as: An edge was saved in its source's shard, which then became unreachable. Its target was erased. After the outage the mirror recreated the target.
- Cause: An erasure went on after 1 s without the unreachable shard, unless it already knew an edge from there.
- Fix: An erasure of in edges starts only when every shard has delivered its mirrors; see [the decision](../erasure-in-an-outage.md).
- Test: `ErasureCoverageTest`, and `ErasureChecker` in the simulator.
