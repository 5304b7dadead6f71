# Python consumers stopped without an error

- Found by: independent client tester (model).
- Showed as: A busy shard stopped after about 66,000 batches, and a snapshot of keyless edges after 140,000 rows or more.
- Cause: The client counted each batch by its own encoding, which drops the default values that the node sends and charges. The difference used up the credit.
- Fix: The client parses a response with its batches left encoded, and counts those bytes.
- Test: `test_consumer_returns_the_credit_of_fields_with_default_values`.
- Cost: None.
