# Nodes with PKCS #1 or SEC 1 keys exit since 0.2.0

- Found by: operations tester (model).
- Cause: `NodeCertificate.readMatchingKey` needs PKCS #8, which the changelog omits.
- Fix: Open.
- Test: None yet.
