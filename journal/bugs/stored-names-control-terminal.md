# Commands printed stored control characters

- Found by: independent tester (model).
- Showed as: `schema apply`, `group describe` and `admin ttl` printed ESC and line feeds from names that any writer can store.
- Cause: Only `raftgraph cypher` escaped them.
- Fix: Its rule is now `ControlCharacters`, which error messages, JSON output, those texts, and a stream on a terminal use.
- Test: `AuditIT.storedControlCharactersAreEscapedInTheOutputOfCommands`.
