# Nodes with PKCS #1 or SEC 1 keys exited

- Found by: operations tester (model).
- Shown by: since 0.2.0 a key that 0.1.0 accepted was refused at start.
- Cause: `NodeCertificate` parsed only PKCS #8.
- Fix: Bouncy Castle parses all three formats.
- Test: `KeyAlgorithmsIT.keysMayBeInTheFormatsOfOpenSsl`.
- Cost: None.
