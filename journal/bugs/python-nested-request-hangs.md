# A deeply nested Python request blocked forever

- Found by: independent client tester (model).
- How it showed: A filter of 50 conditions that were combined pairwise ignored its timeout and closed the batch stream.
- Cause: Protobuf raised its depth error while the attempt was in neither the unsent nor the sent collection.
- Fix: `encode_message` refuses more than 96 levels.
- Test: `test_deeply_nested_filter_is_refused`.
- Cost: One more pass over each request.
