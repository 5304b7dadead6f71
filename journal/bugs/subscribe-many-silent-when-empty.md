# `SubscribeMany` fell silent without subscriptions

- Found by: independent stream tester (model).
- Showed as: No response followed within the stated `next_response_ms`.
- Cause: Keepalives were sent only while the call had a subscription.
- Fix: Every open call gets them.
- Test: `SubscriptionSetTest.callWithoutSubscriptionsStillSendsResponses`.
- Cost: None.
