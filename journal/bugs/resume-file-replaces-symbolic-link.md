# `--resume-file` replaced a symbolic link

- Found by: independent tools tester (model).
- Showed as: The link's target got no tokens, so a run with a new link printed all 40 changes again.
- Cause: The atomic rename replaced the link itself.
- Fix: `TokenFile` follows links, also to a target that does not exist yet.
- Test: `StreamOutputIT.tokensAreSavedInTheTargetOfASymbolicLink`.
- Cost: The target's directory must be writable.
