# Empty DATA frames reset a batch stream

- Found by: an independent tester (model), with a raw HTTP/2 client that splits, joins and pads messages.
- Shown by: `RST_STREAM` after an empty frame, a whole message, another empty frame, and then a frame with two messages. With `grpc-encoding: identity`, which bypasses the direct reader, the same frames were answered.
- Cause: gRPC's deframer throws on two adjacent empty buffers. `DirectMessageReader` passed empty frames to it, and took the messages that had separated them.
- Fix: the reader drops each empty frame that does not end the stream. Streams with an encoding, and other methods, still have gRPC's own behavior.
- Test: `DirectMessageReaderTest.dropsEmptyFramesUnlessTheyEndTheStream`.
