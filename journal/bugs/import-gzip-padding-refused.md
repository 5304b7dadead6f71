# A gzip file with trailing zero padding was refused

- Found by: review of the import fixes (model), as a regression from 0.2.0.
- Cause: Commons Compress takes any byte after a member for the header of the next one.
- Fix: `GzipMemberStream` decodes one member at a time, and accepts zeros up to the end of the file. Data after zeros is refused, since the zeros may have overwritten a member.
- Test: `EdgeImportTest.onlyZeroPaddingMayFollowTheLastGzipMember`.
- Cost: a file whose last members are entirely overwritten with zeros looks padded.
