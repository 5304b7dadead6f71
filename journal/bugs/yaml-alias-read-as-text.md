# A YAML alias was read as text, and a second document was ignored

- Found by: independent configuration tester (model).
- Shown by: `node.data_directory: *name` gave the directory `name`.
- Cause: Jackson does not resolve aliases, and the reader stopped after the first mapping.
- Fix: both are refused.
- Test: `ServerConfigTest.aliasAndSecondDocumentAreRefused`.
- Cost: None.
