# HTTP/1.0 clients got chunk sizes between the lines of a stream

- Found by: independent tester (model), by reading the code.
- Showed as: Lines that are not JSON. A request with an absolute URL as its target got 404.
- Cause: Streams were always chunked, and the router took the whole target for the path.
- Fix: An HTTP/1.0 stream ends with its connection. The router skips the scheme and authority.
- Test: `StreamApiIT.http10ClientGetsLinesWithoutChunkSizes`.
