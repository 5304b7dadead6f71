# With TLS, lost nodes that were replaced were never fenced

- Found by: an independent tester (model), before the cause was released.
- Showed as: after `admin force-leader` and `admin replace-node`, the two lost nodes started on their old disks, acknowledged writes that the cluster never got, and answered stale leader reads.
- Cause: the [refusal of unlisted node ids](any-certificate-joins.md) closed the connection over which the fence sends its notice.
- Fix: a cluster that has had a recovery admits unlisted peers again. A plan does not list the lost ids, so the rule cannot be narrower without a new field.
- Test: `CertificatesIT.nodeThatIsNotInTheMapConnectsAfterARecoverySoThatItCanBeFenced`. The tester's script shows the fence itself.
- Cost: in such a cluster, any certificate of the authority can connect under an unused id, as in 0.4.0.
