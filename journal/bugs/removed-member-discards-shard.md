# A removed Java member discarded the state that the shard's next owner had built

- Found by: independent tester of fixes (model).
- Showed as: After a pause of the first member, a shared index had 2,761 of 8,000 vertices.
- Cause: A regression of [the discard at every snapshot](group-reset-skips-reset-handler.md): a queued `SNAPSHOT_BEGIN` ran however late.
- Fix: The handler gets it only while the subscription runs, and its session cannot have timed out or its claim is under 1 s old. Otherwise the member subscribes again, which the shard fences. No client can stop a discard that has begun; that is the documented limit of a fenced member.
- Test: `ConsumerGroupIT.removedMemberRunsNoQueuedDiscard`. Python had the same window, and has the same rule: `test_removed_member_gets_no_buffered_snapshot_begin`.
