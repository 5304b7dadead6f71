# An earlier release started on the data directory of a later one

- Found by: code reviewer (model).
- Showed as: `node.identity` had `format.version` 1 in all of 0.1.0 to 0.3.0, although the formats of other files changed.
- Cause: Nobody raised the version, and a mismatch was reported as a configuration error.
- Fix: Opening a directory records version 2, which the released versions refuse. An unknown version is refused first, with its own message.
- Test: `NodeDirectoriesTest`.
