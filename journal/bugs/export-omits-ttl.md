# An export dropped the TTL policies

- Found by: a tester who compared the bug reports of other projects (model).
- Shown by: a cluster that was moved by `export` and `import` kept personal data forever.
- Cause: the format had no policies.
- Fix: the header of format 2 has the TTLs and the schema, and the import sets them before the first row.
- Test: `PolicyImportIT.importOfAnExportRestoresItsTtlsAndSchema`.
