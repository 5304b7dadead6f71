# `stream` saved tokens before its output was safe

- Found by: independent tester of environment assumptions (model).
- Showed as: After a power loss the output file lacked 1,000 changes that the resume file covered. Lines left in a pipe were skipped too, and `--group` had the same gap.
- Cause: A token counted as soon as `write` had returned.
- Fix: Before tokens are saved or acknowledged, `StandardOutput` syncs a regular file, or waits until a pipe's reader has taken the lines. A sync in each `onToken` was rejected by estimate: it would limit a group to one batch per fsync. Lines that a reader has taken but not handled are invisible to the writer, so no fix exists for those.
- Test: `StreamOutputIT`; its `linesThatACrashedReaderHadBufferedArePrintedAgain` is expected to fail.
- Cost: One fsync per save or round of acknowledgements. With `--resume-file` or `--group`, the command ends only after its pipe was read or closed.
