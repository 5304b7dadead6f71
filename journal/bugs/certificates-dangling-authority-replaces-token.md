# A renewal overwrote `root.token` if the links to the authority were dangling

- Found by: independent import tester (model).
- Showed as: With `ca.pem` and `ca.key` on an unmounted volume, `admin certificates --renew` created a new authority and root token.
- Cause: The test for an existing authority followed links.
- Fix: A link counts as an existing authority, so the command fails before it writes.
- Test: `CertificatesCommandTest.danglingLinksToTheAuthorityKeepTheRootToken`.
