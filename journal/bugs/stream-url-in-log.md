# A URL that was sent to the gRPC port was logged with its token

- Found by: independent security tester (model).
- Shown by: `server.log` had the request line of an HTTP/1.1 client.
- Cause: gRPC logs the exception of a failed connection, in which Netty quotes the input.
- Fix: a filter cuts the quoted input from that record.
- Test: `RevocationIT.urlThatIsSentToTheGrpcPortIsNotLogged`.
- Cost: those records have no stack trace.
