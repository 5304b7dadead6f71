# `admin certificates` issued unusable certificates

- Found by: independent tools tester (model).
- Showed as: It accepted a host with a port, `--validity 0s`, and two nodes with the same first host, whose files have one name.
- Cause: The host pattern allowed any colon, for IPv6. The other two had no check.
- Fix: Each is a usage error before any file is written. A `--host` that is repeated exactly counts once.
- Test: `CertificatesCommandTest`.
- Cost: None.
