# Equal keyless rows of two commands become one edge

- Found by: earlier work on the importer (model), as a documented limit.
- Shown by: two daily files that both have the row `ann,bob` give one edge, and a warning.
- Cause: the key counts equal rows only within a command.
- Fix: Open, and no fix exists without more input. Let the first file hold the rows {a, b} and the second {a, c}. If the second is a corrected copy, `a` must keep its edge; if it is the next day, `a` needs another. The bytes and the stored graph are the same in both cases, and file names prove nothing, since copies are renamed and daily files overwritten. Every stored row is ambiguous in this way, so both a second edge and a refusal would break the promise that a repeated, extended or corrected file creates only its added rows, on which the recovery from rejected rows relies. A key column, a timestamp column or one command removes the ambiguity.
- Test: `StoredDataImportIT.equalRowsOfTwoCommandsAreSeparateEdges`, expected to fail.
- Cost: None.
