# Any certificate of the authority could act as any node

- Found by: independent security tester (model).
- Shown by: an empty node with a certificate for an unrelated host joined as node 3 and received the data.
- Cause: only the dialing side checked the host name.
- Fix: the accepting side matches the certificate against the peer address that its map has for the claimed id. Open: an id that the map lacks is matched only against the address that it claims. Refusing it would strand a node whose map is old, and a removed node would not learn of its removal.
- Test: `CertificatesIT.certificateForAnotherHostCannotActAsAMember`, `CertificateHostsTest`; `nodeThatIsNotInTheMapIsRefused` is expected to fail.
- Cost: a certificate that lacks the peer host, which worked only by dialing out, must be reissued.
