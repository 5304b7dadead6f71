# A changed keyless file doubles the edges of release 0.1.0 if their timestamps rose (open)

- Found by: independent import tester (model).
- Showed as: 21 edges for 11 rows, after a row was inserted at the top and an application had raised all timestamps.
- Cause: `PositionalKeyProbe` reads only up to each row's timestamp.
- Fix: None attempted. Untried: let the probe read the oldest edges above it too.
- Test: `StoredDataImportIT.movedRowReusesThePositionalKeyOfARetimedEdge`, as an expected failure.
