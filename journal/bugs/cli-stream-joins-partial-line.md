# `stream >> file` joined its first line to a partial one

- Found by: independent tools tester (model).
- Showed as: After a run that ended inside a line, as on a full disk, the next run's first change was not valid JSON.
- Cause: The command did not look at the end of its output file.
- Fix: It first ends a partial line of a readable regular file. It does not truncate, because another program may have written those bytes.
- Test: `StreamOutputIT.outputAppendedToAPartialLineStartsOnANewLine`.
- Cost: The partial line remains, and readers must skip it.
