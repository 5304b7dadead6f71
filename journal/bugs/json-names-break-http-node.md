# Similar property names broke a node's JSON parser

- Found by: independent client tester (model).
- How it showed: Names such as `requests_from_10.100.107.113` were refused after about 1,000, and other clients' requests then failed until a restart. Imports rejected such rows.
- Cause: Jackson put the names into one table for the whole process. They collided, and its overflow corrupted it.
- Fix: Names are not canonicalized. Jackson then replaces invalid UTF-8, so `ProtoJson` decodes the bytes strictly first.
- Test: `ProtoJsonTest.similarNamesDoNotOverflowASharedTable`, `invalidUtf8IsRefused`.
- Cost: A character copy of each JSON request and a string per name; not measured. Error columns count characters.
