# Host names were checked by other rules than the JDK's

- Found by: reader of other projects' bug reports (model).
- Showed as: Certificates for `graph_db1` were issued but never verified, and a dialing peer with `*.*.test` was accepted.
- Cause: `admin certificates` had its own pattern, and `CertificateHosts` expanded wildcards in every label and accepted every common name.
- Fix: The command and a node with TLS validate hosts with `SNIHostName`. `CertificateHosts` follows `HostnameChecker`, which the JDK does not export.
- Test: `CertificateHostsTest` compares each case with a handshake of the JDK; `CertificatesCommandTest`; `ServerConfigTest.hostThatTlsCannotVerifyIsRefusedOnlyWithTls`.
