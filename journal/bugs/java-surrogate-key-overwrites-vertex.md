# The Java client wrote an unpaired surrogate as "?"

- Found by: independent tester (model).
- How it showed: A key that was cut inside an emoji changed the vertex `Bar?`.
- Cause: protobuf-java replaces an unpaired surrogate silently.
- Fix: `RequestText` refuses it in any field of a request.
- Test: `ClientRetryTest.refusesAnUnpairedSurrogateWithoutSendingIt`.
- Cost: One scan of each encoded request, and reflection if it contains the byte `?`.
