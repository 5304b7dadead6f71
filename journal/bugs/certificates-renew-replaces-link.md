# A certificate renewal replaced symbolic links

- Found by: independent import tester (model).
- Shown by: `HOST.pem` and `HOST.key` were links to installed files. `admin certificates --renew` exited with 0, and the installed files kept the old certificate and key.
- Cause: `CertificateAuthority.writeFiles` renamed its temporary files onto the links.
- Fix: it resolves both links first, and refuses two links to one file, where the certificate would replace the key. It writes the temporary certificate before it replaces the key, because the two directories may now differ in their permissions.
- Test: `CertificatesCommandTest.renewalReplacesTheTargetsOfSymbolicLinks` and `linksOfCertificateAndKeyToOneFileAreRefused`.
- Cost: None.
- Limit: If only one of the two is a link, the pair in `--dir` matches, but the installed pair does not until the other file is copied. That layout is not refused, because it is valid for a node that reads both files from `--dir`.
