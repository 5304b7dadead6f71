# Any certificate of the authority could act as any node

- Found by: independent security tester (model).
- Shown by: an empty node with a certificate for an unrelated host joined as node 3 and received the data.
- Cause: only the dialing side checked the host name.
- Fix: the accepting side matches the certificate against the peer address that its map has for the claimed id.
- Second cause, found by a developer (model): only the handshake was checked. A peer that had connected under an unknown id kept its connections when the map later gave that id another host, and so acted as that member. Now each change of a node's entry checks its connections again.
- Open while the metadata group is unreachable: an id that the map lacks is matched only against the address that it claims. Refusing it breaks the promise that elections and restarts go on without the metadata group. Let node 3 be down while node 4 joins and a shard moves from {1, 2, 3} to {2, 3, 4}; then 1 and 2 fail and 3 returns. Nodes 3 and 4 are a majority, but only 4 can tell 3 that it is a member. Its only credential is its certificate: maps are not signed, and the cluster id is given to every certificate, because an emptied node has nothing else. So node 3 must accept both a real and a false node 4, or neither. Telling them apart takes a second signature on each admission, which an authority that signs only nodes already provides.
- Second fix: that argument covers only a node that cannot reach the metadata group. For an id that its map lacks, a node now reads the map linearizably, and refuses the peer if the id is absent. If the read fails, it admits the peer, repeats the read every 5 s, and disconnects the peer once it is denied. Admitting the ids of removed nodes was rejected: every seed tells them to any certificate.
- Test: `CertificatesIT.certificateForAnotherHostCannotActAsAMember`, `connectionEndsOnceTheMapGivesItsNodeIdAnotherHost`, `nodeThatIsNotInTheMapIsRefused`, `CertificateHostsTest`, `UnlistedPeersTest`.
- Cost: a certificate that lacks the peer host, which worked only by dialing out, must be reissued. With TLS, a node that was down during its removal no longer learns of it, and keeps its files. Without the metadata group, a node with an old map connects to a new one up to 6 s later.
