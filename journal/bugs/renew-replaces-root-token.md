# `admin certificates` replaced `root.token` if the authority was kept elsewhere

- Found by: independent operator tester (model).
- Showed as: `--renew` exited with 0, and created a new authority and root token.
- Cause: A directory without `ca.pem` and `ca.key` counted as new.
- Fix: The command refuses such a directory if it has `root.token`.
- Test: `CertificatesCommandTest.renewalWithoutTheAuthorityKeepsTheRootToken`.
