# A late `force-leader` or membership call undid later work

- Found by: code review (model).
- Showed as: In the simulator, a delayed call ran after its client had given up.
- Cause: Neither call had a precondition.
- Fix: An override carries the target's own clock reading, and is refused after 2 s. A membership change names the version of the
  last change, read while its client still waited.
- Test: `OverridePreconditionTest`.
- Cost: One more round trip per call.
