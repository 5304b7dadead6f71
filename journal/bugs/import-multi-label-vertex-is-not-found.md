# A vertex with several labels was stored under none of them

- Found by: a tester who compared the bug reports of other projects (model).
- Shown by: `scan Customer` omitted a vertex that was imported as `Customer;Flagged`.
- Cause: the whole field became the label.
- Fix: such a file is refused until `--primary-label` selects one label. The property `labels` keeps all.
- Test: `IdentityImportTest.vertexWithSeveralLabelsNeedsAPrimaryLabel`, `endpointTakesThePrimaryLabel`.
