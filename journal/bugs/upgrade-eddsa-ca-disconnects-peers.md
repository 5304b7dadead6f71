# With an Ed25519 authority and RSA or P-256 node keys, peer handshakes failed

- Found by: operations tester (model).
- Shown by: since 0.2.0 such nodes never connected: "General OpenSslEngine problem".
- Cause: only the node's own key selected the TLS provider, and this failure does not trigger the fallback.
- Fix: peer connections use the JDK's TLS if the chain or the authority has an EdDSA key.
- Test: `KeyAlgorithmsIT.nodesWithOtherKeysTrustAnEd25519Authority`.
- Cost: such clusters use the slower TLS, as in 0.1.0.
