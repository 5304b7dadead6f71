# A replaced node gave consumers its old cluster map

- Found by: independent stream tester (model).
- Showed as: 12 of 12 consumers forgot all current nodes after a replaced seed had booted again, and stalled at their next reconnect.
- Cause: A table older than 2 s was replaced by any other, and consumers fetch one every 3 s.
- Fix: Both clients ignore an older map from an address that their map does not list.
- Test: `ClientRoutingTest.olderMapOfASeedThatHasLeftTheClusterIsIgnored` and `test_routing.py`.
