# A partial write reported a saved mutation as not applied

- Found by: independent tester (model).
- How it showed: Two shards were unavailable in turn. The error listed the saved debit as `FAILED NO_QUORUM`.
- Cause: Both clients kept only the last `PARTIALLY_APPLIED`.
- Fix: `AttemptErrors` and `_retries.py` merge attempts per mutation: applied, then rejected, then unknown, then refused. A resent retry request
  starts as unknown. The CLI prints `--first-attempt-time-ms` too, so its retries get the same treatment and the age check.
- Test: `ClientRetryTest.mergesAttemptsPerMutation`, `refusalOfARetryRequestLeavesItsOutcomeUnknown`, `test_attempts_are_merged_per_mutation`.
- Cost: A write that brings both `request_id` and `first_attempt_time_ms` reports a refusal as `OUTCOME_UNKNOWN`.
