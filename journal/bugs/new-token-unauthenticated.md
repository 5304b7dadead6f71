# Other nodes refused a token just after its creation

- Found by: independent operator tester (model).
- Showed as: 7 of 20 new tokens got `UNAUTHENTICATED`, which clients do not retry.
- Cause: The call responded at the commit, before the nodes had cached the token.
- Fix: It waits until every reachable node has the same credentials. After 1 s it responds anyway, because an error would lose the token.
- Test: `RevocationIT.newTokenIsAcceptedByEveryNodeAtOnce`.
