# With an Ed25519 authority and RSA or P-256 node keys, peer handshakes fail since 0.2.0

- Found by: operations tester (model).
- Cause: `PeerTls.createHandler` falls back only for errors with `OPENSSL_internal`.
- Fix: Open.
- Test: None yet.
