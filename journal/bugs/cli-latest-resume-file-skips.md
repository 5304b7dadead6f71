# `stream --from latest --resume-file` skipped changes after a short first run

- Found by: independent client tester (model).
- Showed as: After `| head -1` the file had 1 of 64 tokens, and the second run printed 15 of 1,000 changes.
- Cause: Only the tokens of printed batches were saved.
- Fix: The command saves the result of `ConsumerBuilder.resolveStartTokens` before it prints, also with `--no-follow`.
- Test: `StreamOutputIT.firstRunFromLatestSavesEveryTokenBeforeItPrints`.
- Cost: None.
