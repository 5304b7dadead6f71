# `admin init` did not say which node had refused

- Found by: independent tester (model).
- Showed as: With `admin allow-init` forgotten on one machine, the error spoke only of "this node". `add-node` did the same.
- Cause: The commands call several nodes, and printed a node's error unchanged.
- Fix: `ClusterInitializer` adds the address.
- Test: `ClusterInitializerTest.errorNamesTheNodeThatRefused`.
