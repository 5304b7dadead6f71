# The cookbook's ring check flagged a payment for a ring from a month before

- Found by: independent tester (model).
- Showed as: `FOUND` for a new, unrelated transfer into an account of an old ring.
- Cause: The request named neither the payment nor the present time. `max_duration_ms` bounds only the ring's own length.
  The check for a pending payment and the pass-through recipe had no lower time bound either.
- Fix: One recipe searches from the payer to the payee in the hour up to the payment. The cycle search is labelled as an investigation.
- Test: `CookbookIT.noRecipeMatchesItsCounterexample` requires a near miss for every section of the page.
