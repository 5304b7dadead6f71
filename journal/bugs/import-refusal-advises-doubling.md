# The refusal of a keyless import advised an option that doubles rows

- Found by: independent tester of import and export (model).
- Shown by: after an upgrade from 0.1.0, the message advised `--batch` for overlapping files. `--batch legacy` then doubled all 117,805 rows of a file.
- Cause: only the reference said that no batch has the keys of 0.1.0.
- Fix: at first the message said so. Now `--batch legacy` [finds those rows](../import-key-secret.md), and refuses a row that `--equal-values` may have matched.
- Test: `BatchImportIT.legacyBatchDoesNotDoubleARowOfRelease010` and `legacyBatchRefusesARowThatEqualsAnEdgeWithAnotherKey`.
